#!/usr/bin/env python3
"""A new receiver's word that it has a saved batch outlives its disk, so the batch is `lost` while the old one has it.

Promise (batches.md): after a reroute, if the old receiver is silent and "the sources have gone too, reads give
`host_lost`, and the batches are lost after the host timeout".

Steps: a batch is saved on host 3, and its source is deleted. It is rerouted to host 4, which gets it. Host 3 is paused,
and 9 s later host 4 restarts with an empty disk. The owner seals. Host 3 wakes after 18 s of the 60 s timeout.
Expected: the batch comes from host 3 again, and the coflow completes. Came: `lost`, and the verdict `data_lost`.
With --control host 3 is not paused.
"""

import os
import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found
from streams import Stream

with Site(3) as c:
    found(c, [3, 4])
    s, data = Stream(c), os.urandom(100_000)
    s.add(0, [(1, 3, path := c.file("map", data))])
    assert s.fate(0) == "saved"
    os.unlink(path)
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
    assert s.read(4, 0) == data
    time.sleep(1)
    if not CONTROL:
        c.pause(3)
    time.sleep(9)
    c.kill(4)
    c.wipe(4)
    c.start(4)
    time.sleep(7)
    s.call("POST", "/seal")
    time.sleep(2)
    c.wake(3)
    verdict = c.outcome(0, s.url, 20)
    s.follow()
    kept = data in (s.read(3, 0), s.read(4, 0))
finish(
    verdict == "complete" and s.states[0] == ["saved"],
    f"events {s.states[0]}; verdict {verdict}; a host still serves the flow: {kept}",
)
