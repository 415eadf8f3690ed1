#!/usr/bin/env python3
"""copies.md: a rescued file "gets its name once it is synced", since the operator may empty the store next.

The output's disk fails the write of the first flow, while another program keeps syncing that file system and takes the error.
Expected: each file that has a name has its flow's bytes, and the command succeeds only with all of them.
With --control no write fails.
"""

import ctypes
import glob
import os
import subprocess
import threading

from device import Stage
from rig import BINARY, Cluster, finish
from rigs.mishaps import CONTROL, failing_device


def take_errors():
    top = os.open(disk.point, os.O_RDONLY)
    while not over.is_set():
        ctypes.CDLL(None).syncfs(top)
    os.close(top)


def from_disk(path):
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


with Cluster(2) as c:
    c.boot()
    stage = Stage(c, count=400)
    c.stop(0)
    disk, over = (
        failing_device("xfs", c.dir + "/disk", c.dir + "/out"),
        threading.Event(),
    )
    disk.doomed = [] if CONTROL else [stage.data[0][:32]]
    other = threading.Thread(target=take_errors)
    other.start()
    words = [BINARY, "rescue", "--dir", c.home(0) + "/data", "-o", disk.point]
    ended = subprocess.run(words, check=False, capture_output=True, text=True)
    over.set()
    other.join()
    assert not disk.doomed, "no write has failed"
    files = [from_disk(it) for it in glob.glob(disk.point + "/*/*.unconfirmed")]
    disk.remove()
wrong = len(set(files) - set(stage.data))
finish(
    not wrong and (ended.returncode == 0) == (len(files) == len(stage.data)),
    f"{wrong} of {len(files)} files are wrong, and it exits with {ended.returncode}: {ended.stderr.strip()}",
)
