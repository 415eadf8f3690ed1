#!/usr/bin/env python3
"""On XFS, a writeback fails during a call, while its sender is paused or down. The coflow must not have older bytes.

Promise: P1, and P5: "Killing, pausing, cutting off or restarting a host may cost time, never a right answer."

Steps: a producer overwrites a file in place, closes it and submits it, or renames it into place as a late source. The
sender is away. 1.5 or 3.5 s later the disk fails for that file's writeback, and the pages are evicted. Another program takes the
errors of the file and of its file system. It may also read the older bytes back into the cache, moving no time.
The sender returns, and `ready` is called. It has lately opened another source there, and the disk has been idle since.
Expected: a failure, or the submitted bytes. With --control the disk does not fail, and each must complete.
It needs root, FUSE and a loop device.
"""

from itertools import product

from rigs.lost_writeback import judge

judge(product(("paused", "down"), ("evicted", "read back", "late"), (1.5, 3.5)))
