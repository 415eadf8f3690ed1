#!/usr/bin/env python3
"""failures.md, of a coflow whose keepers went back: "Its receivers still serve saved flows." guarantees.md: "With two copies, the
sources and any one host or rack may be destroyed after the verdict."

Three stable hosts are backed up beside an open coflow whose flow is saved on a transient host. It completes, and its source is deleted.
The stable hosts are restored and accepted. The flow is then sound on a live host, and must be readable somewhere.

By default the receiver had been rerouted after the backup, and its stand-in restarts. With --copies the coflow has two copies, and
its receiver is lost. With --control the stable hosts are only restarted.
"""

import os
import subprocess
import sys
import time

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, said
from rigs.open_coflows import read

STABLE, SENDER, RECEIVER, STAND_IN = range(3), 3, 4, 5
COPIES = 2 if "--copies" in sys.argv else 1
DATA = os.urandom(100_000)


def sh(line):
    subprocess.run(line, shell=True, check=True)


with Site(3) as c:
    c.found(limits(call_timeout_ms=3_000, host_timeout_ms=5_000))
    join(c, [SENDER, RECEIVER, STAND_IN], transient=True)
    url = c.submit(0, {"open": True, "copies": COPIES})[0]
    flow = {"from": SENDER, "to": RECEIVER, "path": c.file("a", DATA)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert read(c, RECEIVER, url, DATA) == "ok"
    time.sleep(2)
    for host in STABLE:
        c.pause(host)
        sh(f"cp -a {c.home(host)}/data {c.dir}/backup-{host}")
        c.wake(host)
    if COPIES == 1:
        assert c.command(0, "reroute", url[-36:], f"{RECEIVER}:{STAND_IN}")
    assert said(c.call(0, "POST", url + "/seal?wait_ms=20000")) == "complete"
    os.unlink(flow["path"])
    time.sleep(3)

    for host in STABLE:
        c.kill(host)
        if not CONTROL:
            c.wipe(host), sh(f"cp -a {c.dir}/backup-{host} {c.home(host)}/data")
    if not CONTROL:
        c.restore("accept")
    for host in STABLE:
        c.start(host)
    assert until(lambda: c.outcome(0, url, 0) in ("conflict", "complete"), 60)
    if COPIES == 1:
        c.stop(STAND_IN), c.start(STAND_IN)
    else:
        c.kill(RECEIVER)
    time.sleep(3)
    live = sorted(c.daemons)
    got = {
        (host, query): read(c, host, url, DATA, query, timeout=12)
        for host in live
        for query in ("", "?anywhere=true")
    }
    holders = [it for it in live if "100 kB" in c.command(it, "list")]
finish("ok" in got.values(), f"hosts {holders} list the flow, and reads give {got}")
