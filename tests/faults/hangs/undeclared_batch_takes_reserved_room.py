#!/usr/bin/env python3
"""An undeclared batch takes the room that an earlier, declared batch had reserved, and that one fails.

Promise (api.md): "Declared bytes are reserved on each receiver at admission. Other bytes ask for room before they are
sent, so they never take reserved space or pass a quota."

Steps: a tenant has 20 MB on each host. Batch 0 of an independent coflow declares a late source of 14 MiB, and is
accepted. Batch 1 then sends 8 MiB to the same host without declaring them. Then batch 0's source appears. No fault.

Expected: batch 0 is saved, and batch 1 fails.
Came: batch 0 fails with `over_quota`, and batch 1 is saved in its room.
batches.md says that a receiver which "runs out of room" fails the largest batch first, so the two pages disagree.

With --control batch 1 declares its size, and is the one that is refused.
"""

import os
import sys

from rig import MIB, Cluster, finish
from streams import Stream

TOKEN = "the-token-of-the-team"
TENANT = f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\nmax_bytes = 20000000\n'

with Cluster(3) as c:
    c.boot(lambda _, text: text + TENANT)
    first, second = c.file("a", os.urandom(14 * MIB)), c.file("b", os.urandom(8 * MIB))
    s = Stream(c, token=TOKEN)
    flow = {
        "from": 0,
        "to": 1,
        "path": first + ".done",
        "bytes": 14 * MIB,
        "late": True,
    }
    assert isinstance(s.call("PUT", "/batches/0", {"flows": [flow]}), dict)
    flow = {"from": 0, "to": 1, "path": second}
    if "--control" in sys.argv:
        flow["bytes"] = 8 * MIB
    s.call("PUT", "/batches/1", {"flows": [flow]})
    other = s.fate(1)
    os.rename(first, first + ".done")
    reserved = s.fate(0)
finish(
    reserved == "saved",
    f"the batch with reserved room: {reserved}; the later one: {other}",
)
