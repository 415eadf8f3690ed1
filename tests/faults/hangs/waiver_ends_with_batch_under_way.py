#!/usr/bin/env python3
# Expected to fail
"""B6: a deleted source that nobody needs still fails the coflow at its sender's next batch, after one more ordinary event.

As in next_batch_ends_waiver.py, a flow is saved, its source is deleted, and its stand-in gets it from the old receiver.
The same sender then gets a batch with a sound file, and
- by default, it restarts around that call;
- with --steward, the steward restarts while that batch's late source is awaited;
- with --spill, there is no fault: two batches name parts of one spill file that is appended to.

Expected: `complete`. Came: `source_missing`, for the first file. With --control there is no restart, and no append.
"""

import os
import sys

from addressed import Site
from rig import UNBOUND, finish
from rigs.mishaps import CONTROL, read, said
from rigs.open_coflows import found, open_with_flow

SENDER, RECEIVER, STAND_IN = 1, 2, 3


def add(number, query="", **source):
    flow = {"from": SENDER, "to": STAND_IN, **source}
    c.call(0, "PUT", f"{url}/batches/{number}{query}", {"flows": [flow]})


with Site(1) as c:
    found(c, [SENDER, RECEIVER, STAND_IN])
    url, data, path = open_with_flow(c, 0, SENDER, RECEIVER)
    assert c.outcome(0, url, 1) == "open"
    os.unlink(path)
    moves = {"receivers": [{"from": RECEIVER, "to": STAND_IN}]}
    assert said(c.call(0, "PUT", url + "/reroutes/0", moves)) == "open"
    assert c.check(STAND_IN, url, data) == "ok"
    assert c.outcome(0, url, 1) == "open"
    if "--spill" in sys.argv:
        spill = c.file("spill", b"a" * 1000 + b"b" * 1000 * CONTROL)
        add(1, extents=[{"path": spill, "offset": 0, "length": 1000}])
        assert read(c, STAND_IN, url, b"a" * 1000, 1) == "ok"
        if not CONTROL:
            with open(spill, "ab") as file:
                file.write(b"b" * 1000)
        add(2, extents=[{"path": spill, "offset": 1000, "length": 1000}])
    elif "--steward" in sys.argv:
        add(1, path=c.root + "/b", late=True)
        if not CONTROL:
            c.kill(0)
            c.start(0)
        c.outcome(0, url, 2)
        os.rename(c.file("b.tmp", b"b"), c.root + "/b")
    else:
        sound = c.file("b", b"b")
        CONTROL or c.stop(SENDER)
        add(1, UNBOUND, path=sound)
        CONTROL or c.start(SENDER)
    answer = c.call(0, "POST", url + "/seal?wait_ms=15000")
finish(
    said(answer) == "complete",
    f"the seal gives {answer[1].get('failure') or said(answer)}",
)
