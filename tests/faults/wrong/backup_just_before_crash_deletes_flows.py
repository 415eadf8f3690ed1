#!/usr/bin/env python3
# Mechanism: the store's files
"""guarantees.md: "With its record lost, its receivers keep the bytes".

A running lone host is backed up, completes a coflow and crashes, all within a second. The backup is copied over its directory, which leaves
the newer segment there. Its bytes must stay. With `--control` the crash comes 3 s later. With `--power-cut` it does too, but its XFS is shut down with no flush.
With `--partial` the newer bytes join a segment that the backup's journal knows, and that the backup lacks.
"""

import fcntl
import glob
import os
import shutil
import struct
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, back_up, finish

CONTROL, DATA = "--control" in sys.argv, os.urandom(100_000)
CUT, SHUTDOWN, NO_FLUSH = "--power-cut" in sys.argv, 0x8004587D, struct.pack("I", 2)
PARTIAL = "--partial" in sys.argv


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def is_kept():
    try:
        paths = glob.glob(home + "/segment-*")
        return any(DATA[50_000:50_064] in Path(path).read_bytes() for path in paths)
    except FileNotFoundError:
        return is_kept()


for _ in range(20):
    with Cluster(1) as c:
        disk = c.dir + "/disk"
        if CUT:
            run("truncate", "-s", "2G", disk + ".image")
            run("mkfs.xfs", "-q", disk + ".image")
            run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
        home, backup = disk + "/d", c.dir + "/backup"
        c.boot(
            lambda _, text, home=home: text.replace(
                "host_timeout_ms = 60000", "host_timeout_ms = 3000"
            ).replace('dir = "data"', f'dir = "{home}"')
        )
        path = c.file("source", DATA)
        if PARTIAL:
            c.save(0, 0, 1_000)
        time.sleep(3)
        left_out = shutil.ignore_patterns("segment-[0-9]*") if PARTIAL else None
        back_up(home, backup, ignore=left_out)
        began = time.time()
        url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(3 * (CONTROL or CUT))
        if CUT:
            top = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(top, SHUTDOWN, NO_FLUSH)
            os.close(top)
        c.kill(0)
        if CUT:
            run("umount", disk)
            run("mount", "-o", "loop", disk + ".image", disk)
        elif time.time() - began > 0.9 and not CONTROL:
            continue
        os.unlink(path)
        shutil.copytree(backup, home, dirs_exist_ok=True)
        assert is_kept(), "the copy itself replaced the bytes"
        c.start(0)
        end = time.time() + 15
        while (kept := is_kept()) and time.time() < end:
            time.sleep(0.5)
        if CUT:
            run("umount", "--lazy", disk)
    finish(kept, "the newer coflow's bytes are " + ("kept" if kept else "deleted"))
sys.exit("the machine is too busy to crash within a second of the backup")
