#!/usr/bin/env python3
"""One of three receivers cannot reach the senders, though it answers the steward. Two spares are fit, and its peers
finish at once. With --control it is cut off from the steward too."""

import os
import sys

from addressed import Site
from machines import cut
from pool import limits
from rig import finish

with Site(8) as c:
    c.found(limits(host_timeout_ms=10_000))
    assert c.settled()
    cut([0, 1, 2, 4, 5, 6, 7] if "--control" in sys.argv else [1, 2], [3])
    path = c.file("a", os.urandom(300_000))
    shuffle = {
        "senders": [{"host": it, "path": path} for it in (1, 2)],
        "receivers": [{"host": it} for it in (3, 4, 5)],
    }
    url = c.submit(0, {"shuffles": [shuffle], "spares": [6, 7]})[0]
    outcome = c.outcome(0, url, 40)
    moved = c.call(0, "GET", url)[1].get("moved")
finish(outcome == "complete", f"the stage is {outcome}, and moved {moved}")
