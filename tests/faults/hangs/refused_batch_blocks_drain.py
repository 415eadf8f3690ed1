#!/usr/bin/env python3
"""A draining host refuses a new coflow's batch, and its `drain --wait` then waits for that coflow's release.

Promise (membership.md): a draining host "refuses new coflows with `draining`", and `--wait` "returns once its coflows
are released".

Steps: idle host 2 drains. Then an independent coflow is opened, and its batch for host 2 is refused. No fault.

Expected: the wait ends. Came: "1 coflows are not released", with 0 B, for as long as the stream lives.

With --control the batch is for host 3.
"""

import sys

from pool import Pool
from rig import finish
from streams import Stream

with Pool(6) as c:
    c.boot()
    assert c.call(2, "PUT", "/v1/host/drain")[0] == 204
    s = Stream(c)
    s.add(0, [(1, 3 if "--control" in sys.argv else 2, c.file("a", b"x"))])
    fate = s.fate(0)
    said = c.command(2, "drain", "--wait", seconds=75)
finish(said is not None, f"the batch's fate is {fate}, and the wait gave {said}")
