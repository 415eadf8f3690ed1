#!/usr/bin/env python3
"""docs/sources.md: a sender that awaits a late source on XFS or Btrfs can vouch for it after a pause.

Another program keeps reading the disk, where the sender has opened nothing. A synced late source is awaited for longer than
an idle directory stays open, and is then renamed during a pause. Each coflow must complete. It needs root and loop devices.
"""

import os
import time

from rig import MIB, Cluster, finish
from rigs.absence import AWAY_S, Call, away, keep_reading, mounted, one_flow, sync

DATA, SYSTEMS = os.urandom(MIB), ("xfs", "btrfs")

with Cluster(4) as c, mounted(c, SYSTEMS):
    c.boot()
    drafts = {it: sync(c.file(it + "/draft", DATA)) for it in SYSTEMS}
    calls = {it: Call(c, one_flow(drafts[it] + ".part", late=True)) for it in SYSTEMS}
    for system in SYSTEMS:
        keep_reading(c.file(system + "/other", DATA))
    time.sleep(13)
    with away(c, "paused"):
        for draft in drafts.values():
            os.rename(draft, draft + ".part")
        time.sleep(AWAY_S + 1)
    ends = {system: call.end(DATA) for system, call in calls.items()}
finish(set(ends.values()) == {"ok"}, f"the coflows end {ends}")
