#!/usr/bin/env python3
# Expected to fail
"""guarantees.md: "With its record lost, its receivers keep the bytes".

A running lone host is backed up, completes a coflow and crashes, all within a second. The backup is copied over its directory, which leaves
the newer segment there. Its bytes must stay. With `--control` the crash comes 3 s later.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from rig import Cluster, finish

CONTROL, DATA = "--control" in sys.argv, os.urandom(100_000)


def is_kept():
    try:
        paths = glob.glob(home + "/segment-*")
        return any(DATA[:64] in Path(path).read_bytes() for path in paths)
    except FileNotFoundError:
        return is_kept()


for _ in range(5):
    with Cluster(1) as c:
        c.boot(
            lambda _, text: text.replace(
                "host_timeout_ms = 60000", "host_timeout_ms = 3000"
            )
        )
        home, backup = c.home(0) + "/data", c.dir + "/backup"
        path = c.file("source", DATA)
        time.sleep(3)
        shutil.copytree(home, backup)
        began = time.time()
        url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(3 * CONTROL)
        c.kill(0)
        if time.time() - began > 0.9 and not CONTROL:
            continue
        os.unlink(path)
        shutil.copytree(backup, home, dirs_exist_ok=True)
        assert is_kept(), "the copy itself replaced the bytes"
        c.start(0)
        end = time.time() + 15
        while (kept := is_kept()) and time.time() < end:
            time.sleep(0.5)
    finish(kept, "the newer coflow's bytes are " + ("kept" if kept else "deleted"))
sys.exit("the machine is too busy to crash within a second of the backup")
