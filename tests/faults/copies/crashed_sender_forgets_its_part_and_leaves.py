#!/usr/bin/env python3
"""A sender that crashes just after a short stage has no record of it, and can then leave with its last copy.

Promise (copies.md): a leaving host stays until a live holder has read back all that it sent.

Steps: host 4 submits a flow from host 3 to itself. Both are killed as the call gives `complete`, as by a power cut in
their rack. Only host 3 starts again, on its sound disk. It runs `tagflow leave`, and goes with its source.
Expected: the leave waits until the flow has been fetched again.
With --damage host 4 runs on, and one bit of its copy flips. With --control the kill comes a second after the verdict.
"""

import os
import sys
import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, flip, found, read

with Site(3) as c:
    found(c, [3, 4], timeout_ms=16_000)
    path = c.file("part", data := os.urandom(20_000))
    manifest = {"flows": [{"from": 3, "to": 4, "path": path}]}
    url, _, status = c.submit(4, manifest, "?wait_ms=10000", issued=True)
    assert status["state"] == "complete", status
    if CONTROL:
        time.sleep(1)  # Nothing shows when the sender's record is synced.
    c.kill(3)
    if "--damage" in sys.argv:
        flip(c, 4, data)
    else:
        c.kill(4)
        c.wipe(4)
    c.start(3)
    known, began = c.info(3)["live_coflows"], time.time()
    said = c.command(3, "leave", seconds=120).splitlines()[-1]
    took = time.time() - began
    c.stop(3)
    os.unlink(path)
    answer = read(c, 0, url, data, "?anywhere=true", timeout=60)
    verdict = c.outcome(0, url, 5)
finish(
    answer == "ok",
    f"the sender knew of {known} coflows. After {took:.1f} s: {said!r}; "
    f"the verdict is {verdict}; a read gives {answer}",
)
