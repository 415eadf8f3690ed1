#!/usr/bin/env python3
"""docs/storage.md: a host whose directories "were restored from files" waits, and denies no coflow that came after the backup.

`tar`, `cp` and `rsync` list a directory first, and copy its files later. A busy host renames its `reached-` file each second, so a backup
that takes longer than that to get to it leaves it out, with a warning. Such a backup of a lone host is restored into an empty directory.
`--control` takes the backup while the host is idle.
"""

import contextlib
import os
import shutil
import sys
import time

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot()
    data, backup = c.home(0) + "/data", c.home(0) + "/backup"
    c.save(0, 0, 1_000)
    time.sleep(2)
    os.mkdir(backup)
    names = os.listdir(data)
    if "--control" not in sys.argv:
        c.save(0, 0, 1_000)
    # The time that it takes to copy some segments.
    time.sleep(2)
    for name in names:
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(f"{data}/{name}", backup)
    later = c.save(0, 0, 1_000)[0]
    c.stop(0)
    c.start_on("backup")
    answer = c.outcome(0, later, 0)
finish(
    answer in ("complete", "unavailable"),
    f"a coflow that completed after the backup answers {answer}",
)
