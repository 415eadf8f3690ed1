#!/usr/bin/env python3
"""Once a host has kept anything, a stand-in with other bytes fails any batch that it receives, though nobody has read.

Promise (lost-hosts.md): a saved flow from the old sender "is replaced" by the stand-in's other bytes, unless "a reader
has asked that receiver for any of the coflow's flows".

Steps: host 2 keeps one byte as batch 9. Unsaved batch 0 delivers a flow to it, and its sender is then rerouted to a
file with other bytes. No fault, and no read.

Expected: batch 0 is saved.
Came: `source_changed`.

With --control host 0 keeps the byte.
"""

import os
import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(4) as c:
    c.boot()
    s = Stream(c)
    s.call("PUT", "/batches/9/bytes", b"x", host=0 if "--control" in sys.argv else 2)
    last = {"from": 1, "to": 1, "path": c.root + "/last", "late": True}
    s.call(
        "PUT",
        "/batches/0",
        {"flows": [{"from": 1, "to": 2, "path": c.file("old", b"old")}, last]},
    )
    while s.call("GET")["flows_saved"] < 2:
        time.sleep(0.1)
    move = {"from": 1, "to": 3, "flow": 0, "source": {"path": c.file("new", b"new")}}
    s.call("PUT", "/reroutes/0", {"senders": [move]})
    os.rename(c.file("t", b"t"), last["path"])
    fate = s.fate(0)
finish(fate == "saved", f"the batch with the stand-in: {fate}")
