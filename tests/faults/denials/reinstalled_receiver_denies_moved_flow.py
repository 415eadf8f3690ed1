#!/usr/bin/env python3
"""docs/api.md: "Saved flows can be read until the release, even those of a failed coflow." P5: "A host that returns with
an old, empty or damaged disk catches up before it serves a reader."

A coflow is cancelled with one saved flow. Its receiver is drained with `--move --wait`, which copies the flow to another
host, and then gets a new disk. The owner reads the flow at its receiver, as it did before.

Expected: the bytes, or `wrong_host` with the host that has them. Came: `cancelled`, the final answer for a flow that was
never saved, for as long as one asks. `tagflow read` fails too. `--control` seals the coflow instead.
"""

import os
import shutil
import sys
import time

from rig import finish
from rigs.operating import Site

with Site(6) as c:
    c.boot()
    data = os.urandom(100_000)
    url = c.submit(0, {"open": True})[0]
    flow = {"from": 0, "to": 1, "path": c.file("a", data)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(1, url, data) == "ok"
    c.call(
        0,
        "POST",
        url + ("/seal?wait_ms=9000" if "--control" in sys.argv else "/cancel"),
    )
    c.must(1, "drain", "--move", "--wait")
    c.stop(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    assert c.settles()
    time.sleep(10)
    holders = [host for host in range(c.count) if c.check(host, url, data) == "ok"]
    assert holders, "no host has the flow"
    answer = c.call(1, "GET", url + "/flows/0/0")[1]
    print("anywhere:", str(c.call(1, "GET", url + "/flows/0/0?anywhere=true")[1])[:80])
    print("flows:", c.call(0, "GET", url + "/flows")[1])
is_right = (
    answer == data or answer["code"] == "wrong_host" and answer["host"] in holders
)
finish(
    is_right,
    f"hosts {holders} have the flow, and its receiver answers {'with it' if answer == data else answer}",
)
