#!/usr/bin/env python3
"""docs/sources.md: a sentinel with the daemon's rights watches the roots' own disks.

The root lies on an ext4 whose top directory has mode 0711. A synced file must outlast its unprivileged sender's pause.
With --control the mode is 0755. It needs root and loop devices.
"""

import os

from rig import Unprivileged, finish
from rigs.absence import end_after_pause, sync
from rigs.mishaps import CONTROL

DATA = os.urandom(100_000)
top = os.environ["TMPDIR"]
assert os.path.ismount(top)
with Unprivileged(4) as c:
    os.chmod(top, 0o755 if CONTROL else 0o711)
    end = end_after_pause(c, sync(c.file("part", DATA)), DATA)
finish(end == "ok", end)
