#!/usr/bin/env python3
"""A sender's `leave` never ends if its open coflow's receiver was paused when it began.

Promise (copies.md): for an undecided coflow "The host stays until its part is done, and waits up to a quarter of the
host timeout more for a verdict". P5: a pause "may cost time".

Steps: an open coflow's flow is saved. The receiver is paused for 18 s, and the sender starts to leave half-way through.
Expected: `leave` ends soon after the receiver wakes. Came: it still waits 40 s later, in a healthy cluster. It ends only
when the coflow is sealed. With --control the receiver wakes before the sender starts to leave.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import until
from rig import finish
from rigs.open_coflows import CONTROL, found, open_with_flow

with Site(3) as c:
    found(c, [3, 4])
    url, data, _ = open_with_flow(c, 0, 3, 4)
    time.sleep(3)
    c.pause(4)
    time.sleep(10)
    if CONTROL:
        c.wake(4)
        time.sleep(5)
    leave = ThreadPoolExecutor().submit(c.command, 3, "leave", seconds=70)
    time.sleep(8)
    c.wake(4)
    ended = until(leave.done, 40)
    c.call(0, "POST", url + "/seal")
    poked = until(leave.done, 10) and bool(leave.result())
finish(
    ended and poked,
    f"leave ended within 40 s of the receiver's waking: {ended}; after the seal: {poked}",
)
