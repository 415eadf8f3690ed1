#!/usr/bin/env python3
"""docs/sources.md: a sender can vouch for files on XFS or Btrfs that it opens late.

Another program keeps reading the disk. The sender has just sent a file from it. It is then paused during a call that names
a synced file, or takes 3 s to open one. Each coflow must complete. It needs root and loop devices.
"""

import os
import time

from rig import MIB, Cluster, delay_openings, finish, new_id
from rigs.absence import AWAY_S, Call, away, keep_reading, mounted, one_flow, sync

DATA, SYSTEMS = os.urandom(MIB), ("xfs", "btrfs")

ends = {}
with Cluster(4) as c, mounted(c, SYSTEMS):
    c.boot()
    for system in SYSTEMS:
        other, paused, slow = (
            sync(c.file(f"{system}/{new_id()}", DATA)) for _ in "abc"
        )
        keep_reading(other)
        assert Call(c, one_flow(other)).end(DATA) == "ok"
        with away(c, "paused"):
            call = Call(c, one_flow(paused))
            time.sleep(AWAY_S)
        ends[system, "paused"] = call.end(DATA)
        delay_openings([slow], AWAY_S)
        ends[system, "slow"] = Call(c, one_flow(slow)).end(DATA)
finish(set(ends.values()) == {"ok"}, f"the coflows end {ends}")
