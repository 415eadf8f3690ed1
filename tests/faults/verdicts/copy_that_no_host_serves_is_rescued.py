#!/usr/bin/env python3
"""copies.md, "Rescuing flows": an operator can copy out what no host serves, and the error says how.

A stable host is backed up beside an open coflow. A flow is then added and saved on a transient host, and its source is deleted.
The stable host is restored and accepted. Expected: the read's `conflict` names `tagflow rescue`, which gives the flow's bytes.
With --joins-later the receiver has joined after the backup, so the cluster refuses it, and its warning names the command.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from addressed import Site
from pool import limits, until
from rig import BINARY, finish
from rigs.mishaps import join
from rigs.operating import sh

JOINS_LATER, RECEIVER, DATA = "--joins-later" in sys.argv, 1, os.urandom(3_000_000)

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000, host_timeout_ms=5_000))
    JOINS_LATER or join(c, [RECEIVER], transient=True)
    url = c.submit(0, {"open": True})[0]
    time.sleep(1.5)
    c.pause(0)
    sh(f"cp -a {c.home(0)}/data {c.home(0)}/backup")
    c.wake(0)
    JOINS_LATER and join(c, [RECEIVER], transient=True)
    flow = {"from": 0, "to": RECEIVER, "path": c.file("a", DATA)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.call(RECEIVER, "GET", url + "/flows/0/0")[1] == DATA
    os.unlink(flow["path"])
    c.stop(0), c.stop(RECEIVER)
    sh(f"cd {c.home(0)} && rm -r data && mv backup data")
    c.start(0)
    c.restore("accept")
    assert c.settled([0])
    c.spawn(RECEIVER)
    assert until(lambda: "host" in c.info(RECEIVER), 30)
    if JOINS_LATER:
        said = lambda: str(c.info(RECEIVER)["warnings"])
    else:
        said = lambda: str(c.call(RECEIVER, "GET", url + "/flows/0/0")[1])[:1_000]
    is_named, words = until(lambda: "`tagflow rescue`" in said(), 30), said()
    config, out = c.home(RECEIVER) + "/tagflow.toml", Path(c.dir, "out")
    subprocess.run([BINARY, "rescue", "--config", config, "-o", out], check=False)
    files = [it.read_bytes() for it in out.glob(url[-36:] + "/0-0.*.unconfirmed")]
finish(
    is_named and files == [DATA],
    f"{len(files)} files, right: {files == [DATA]}. It said {words}",
)
