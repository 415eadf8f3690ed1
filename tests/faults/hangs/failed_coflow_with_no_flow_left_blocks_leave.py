#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/copies.md: a host may leave a coflow that "has failed", and one that "has lost flows for good ... once another
has all the rest".

The one flow that a host has of a failed coflow is found damaged. The host then runs `tagflow leave`.
Expected: it leaves, since it has nothing to hand over. Came: it waits until the release, and says that "no other host
has taken its flows yet".
With --control the host has a second, sound flow, and leaves at once.
"""

import time

from addressed import Site
from pool import limits
from rig import finish
from rigs.copies import CONTROL, flip, read, submit

with Site(7) as c:
    c.found(limits(host_timeout_ms=8000))
    c.settled()
    url, data, _ = submit(c, [(1, 3)] * (1 + CONTROL), open=True)
    assert {read(c, 3, url, it, data) for it in range(len(data))} == {"ok"}
    c.call(0, "POST", url + "/cancel")
    time.sleep(2)
    flip(c, 3, data[0])
    assert read(c, 3, url, 0, data) != "ok"
    has_left = bool(c.command(3, "leave", seconds=30))
finish(has_left, f"the host has left within 30 s: {has_left}")
