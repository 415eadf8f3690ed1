#!/usr/bin/env python3
"""A rerouted receiver that sends nothing can never leave a failed coflow, though its stand-in has all its flows.

Promise (copies.md, "Moving flows off a host"): it "must stay for the release, unless all its flows were rerouted and
their new receivers have read them back".

No fault. A flow is saved on host 0. Receiver 0 is rerouted to host 1, which saves it too. The coflow is cancelled.
Expected: `tagflow leave` on host 0 returns.
Came: it waits until the release, and says "no other host has taken its flows yet".

With --control host 0 also sends a flow of that coflow. With --independent the coflow is independent.
"""

import os
import sys

from pool import Pool
from rig import finish

with Pool(4) as c:
    c.boot()
    data = os.urandom(100_000)
    url = c.submit(3, {"open": True, "independent": "--independent" in sys.argv})[0]
    flows = [{"from": 2, "to": 0, "path": c.file("a", data)}]
    if "--control" in sys.argv:
        flows.append({"from": 0, "to": 2, "path": c.file("b", b"b")})
    assert c.call(3, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert c.check(0, url, data) == "ok"
    moves = {"receivers": [{"from": 0, "to": 1}]}
    assert c.call(3, "PUT", url + "/reroutes/0", moves)[0] == 200
    assert c.check(1, url, data) == "ok"
    assert c.call(3, "POST", url + "/cancel")[0] == 200
    left = c.command(0, "leave", seconds=90)
    got = c.check(1, url, data)
finish(
    left is not None and got == "ok",
    f"leave {'returned' if left else 'did not return'}; a read at the stand-in gives {got}",
)
