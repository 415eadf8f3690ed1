#!/usr/bin/env python3
"""B6: a former receiver's copy stands in for a missing source.

An open ordinary coflow's flow is saved, and its source is deleted. Its receiver is rerouted, and the stand-in gets the flow
from the old receiver. Every flow is saved, and the coflow is open. The same sender then gets another batch, with a sound file.

Expected: `complete`. Came: the batch fails the whole coflow with `source_missing`, for the first file, which nobody needs.
With --control another host sends the second batch.
"""

import os

from addressed import Site
from rig import finish
from rigs.mishaps import CONTROL, said
from rigs.open_coflows import found, open_with_flow

SENDER, RECEIVER, STAND_IN = 1, 2, 3

with Site(1) as c:
    found(c, [SENDER, RECEIVER, STAND_IN])
    url, data, path = open_with_flow(c, 0, SENDER, RECEIVER)
    assert c.outcome(0, url, 1) == "open"
    os.unlink(path)
    moves = {"receivers": [{"from": RECEIVER, "to": STAND_IN}]}
    assert said(c.call(0, "PUT", url + "/reroutes/0", moves)) == "open"
    assert c.check(STAND_IN, url, data) == "ok"
    assert c.outcome(0, url, 1) == "open"
    flow = {"from": 0 if CONTROL else SENDER, "to": STAND_IN, "path": c.file("b", b"b")}
    c.call(0, "PUT", url + "/batches/1", {"flows": [flow]})
    answer = c.call(0, "POST", url + "/seal?wait_ms=15000")
finish(
    said(answer) == "complete",
    f"the seal gives {answer[1].get('failure') or said(answer)}",
)
