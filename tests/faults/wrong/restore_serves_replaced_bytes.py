#!/usr/bin/env python3
"""B2, B14: "A coflow completes with the bytes that any reader was given", and "no other bytes are ever served" after the verdict.

Three stable hosts are backed up beside an open coflow. A batch is then saved on a transient receiver, with bytes A. That host dies,
the task runs again elsewhere with bytes B, both ends are rerouted, and the coflow completes and is read with B.
The stable hosts are restored and accepted, and the old receiver returns.

Expected: B or an error on every host. Came: the old receiver serves A, while the stand-in serves B.
With --control the stable hosts are only restarted.
"""

import subprocess

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, said
from rigs.open_coflows import read

STABLE, OLD, STAND_IN = range(3), 3, 4
A, B = b"A" * 100_000, b"B" * 100_000


def sh(line):
    subprocess.run(line, shell=True, check=True)


with Site(3) as c:
    c.found(limits(call_timeout_ms=3_000))
    join(c, [OLD, STAND_IN], transient=True)
    url = c.submit(0, {"open": True})[0]
    c.save(0, 1, 100)
    for host in STABLE:
        c.pause(host)
        sh(f"cp -a {c.home(host)}/data {c.dir}/backup-{host}")
        c.wake(host)
    flow = {"from": OLD, "to": OLD, "path": c.file("a", A)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 1, 10)
    c.kill(OLD)
    move = {"from": OLD, "to": STAND_IN}
    again = {**move, "flow": 0, "source": {"path": c.file("b", B)}}
    moves = {"receivers": [move], "senders": [again]}
    assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    assert said(c.call(0, "POST", url + "/seal?wait_ms=20000")) == "complete"
    assert read(c, STAND_IN, url, B) == "ok"

    for host in STABLE:
        c.kill(host)
        if not CONTROL:
            c.wipe(host), sh(f"cp -a {c.dir}/backup-{host} {c.home(host)}/data")
    if not CONTROL:
        c.restore("accept")
    for host in STABLE:
        c.start(host)
    assert until(lambda: c.outcome(0, url, 0) in ("conflict", "complete"), 60)
    c.start(OLD)
    bad = until(lambda: read(c, OLD, url, A) == "ok", 10)
    got = {host: read(c, host, url, B) for host in (OLD, STAND_IN)}
finish(not bad, f"the coflow completed with B, and reads give, by host: {got}")
