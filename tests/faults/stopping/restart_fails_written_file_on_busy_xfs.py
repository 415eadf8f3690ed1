#!/usr/bin/env python3
"""docs/guarantees.md: a restart costs only time.

A sender is down while calls name two files on XFS, with no `final` or `crc32c`. One is synced, and another program reads
the disk meanwhile. The other is empty. Both must complete. With --control they are `final`.
It needs root and a loop device.
"""

import os
import time

from rig import MIB, Cluster, finish
from rigs.absence import AWAY_S, Call, away, keep_reading, mounted, one_flow, sync
from rigs.mishaps import CONTROL

FILES = {"synced": os.urandom(MIB), "empty": b""}

with Cluster(4) as c, mounted(c, ["xfs"]):
    c.boot()
    paths = {name: sync(c.file("xfs/" + name, data)) for name, data in FILES.items()}
    keep_reading(c.file("xfs/other", FILES["synced"]))
    with away(c, "stopped"):
        calls = {it: Call(c, one_flow(paths[it], final=CONTROL)) for it in FILES}
        time.sleep(AWAY_S)
    ends = {name: call.end(FILES[name]) for name, call in calls.items()}
assert set(ends.values()) <= {"ok", "source_missing"}, ends
finish(set(ends.values()) == {"ok"}, f"the files end {ends}")
