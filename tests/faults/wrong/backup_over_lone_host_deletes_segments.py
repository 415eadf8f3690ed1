#!/usr/bin/env python3
# Mechanism: the store's files
"""guarantees.md: "With its record lost, its receivers keep the bytes".

A lone host is stopped and backed up, and then completes a coflow. The backup is copied over its directory, which leaves the newer segments there.
Their bytes must stay. `--control` leaves the copying out.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from rig import Cluster, finish

DATA = os.urandom(2_000_000)


def stop():
    c.daemons[0].terminate()
    c.daemons[0].wait(20)
    del c.daemons[0]


def complete(data):
    path = c.file("source", data)
    url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(path)


def is_kept():
    try:
        paths = glob.glob(home + "/segment-[0-9]*")
        return any(DATA[:64] in Path(path).read_bytes() for path in paths)
    except FileNotFoundError:
        return is_kept()


with Cluster(1) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 3000"
        )
    )
    home, backup = c.home(0) + "/data", c.dir + "/backup"
    complete(b"early")
    stop()
    shutil.copytree(home, backup)
    c.start(0)
    complete(DATA)
    stop()
    assert is_kept()
    if "--control" not in sys.argv:
        shutil.copytree(backup, home, dirs_exist_ok=True)
    c.start(0)
    end = time.time() + 15
    while (kept := is_kept()) and time.time() < end:
        time.sleep(0.5)
finish(kept, "the newer coflow's bytes are " + ("kept" if kept else "deleted"))
