#!/usr/bin/env python3
"""On XFS, a late source's writeback fails while its sender is briefly paused. The coflow must not have older bytes.

Promise: P1, and P5: "Killing, pausing, cutting off or restarting a host may cost time, never a right answer."

Steps: as in paused_sender_sends_older_bytes_on_xfs.py, five times. The sender is paused, the file is renamed into place,
and its writeback fails 1.5 s later. The sender wakes, and `ready` is called.
Expected: a failure, or the submitted bytes. With --control the disk does not fail.
It needs root, FUSE and a loop device.
"""

from rigs.lost_writeback import judge

judge([("paused", "late", 1.5)] * 5)
