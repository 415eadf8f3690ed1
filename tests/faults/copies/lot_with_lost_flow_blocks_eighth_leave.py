#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/copies.md, of a coflow that "has lost flows for good": "The host may go once another has all the rest."

One of a lot's two flows is lost. The host that holds the lot leaves, again and again, as in a pool whose machines are
replaced in turn. There are always idle hosts with room.
Expected: each leave hands the sound flow on. Came: hosts that have left stay listed as holders, and with eight of
those no copy is placed. The eighth `leave` never ends, and with --within it loses the sound flow.
With --control no flow is damaged.
"""

import os
import time

from addressed import Site
from rig import finish
from rigs.copies import CONTROL, flip, holders, read, submit

with Site(13) as c:
    c.found()
    c.settled()
    url, data, paths = submit(c, [(0, 3), (0, 3)])
    for path in paths:
        os.unlink(path)
    if not CONTROL:
        time.sleep(1.5)
        flip(c, 3, data[0])
        assert read(c, 3, url, 0, data) == "data_lost"
    for leaves in range(10):
        found = [it for it in c.daemons if read(c, it, url, 1, data) == "ok"]
        if not found or leaves == 9:
            break
        said = c.command(found[0], "leave", "--within", 25)
        c.kill(found[0])
    listed = holders(c, url, min(c.daemons))
finish(
    bool(found),
    f"after {leaves} leaves the sound flow is on {found}; holders {listed}; the last said {said!r}",
)
