#!/usr/bin/env python3
# Mechanism: the store's files
"""guarantees.md: "With its record lost, its receivers keep the bytes".

Three running hosts are backed up and complete a coflow. At once their XFS disks are shut down with no flush. The backups are copied over their
directories, which leaves the newer segment there. Its bytes must stay. With `--control` the hosts are only killed. It needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, back_up, finish

HOSTS, SHUTDOWN, NO_FLUSH = range(3), 0x8004587D, struct.pack("I", 2)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def is_kept():
    try:
        return any(
            data[:64] in it.read_bytes()
            for it in Path(disks[1]).glob("d/segment-[0-9]*")
        )
    except FileNotFoundError:
        return is_kept()


def edit(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 3000")
    return text.replace('dir = "data"', f'dir = "{disks[host]}/d"')


with Cluster(3) as c:
    disks = [f"{c.dir}/disk-{host}" for host in HOSTS]
    for disk in disks:
        run("truncate", "-s", "2G", disk + ".image")
        run("mkfs.xfs", "-q", disk + ".image")
        run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
    c.boot(edit)
    time.sleep(4)
    for disk in disks:
        back_up(disk + "/d", disk + ".backup")
    data = c.save(0, 1, 100_000)[1]
    for disk in [] if "--control" in sys.argv else disks:
        top = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(top, SHUTDOWN, NO_FLUSH)
        os.close(top)
    for host in HOSTS:
        c.kill(host)
    for disk in disks:
        run("umount", disk)
        run("mount", "-o", "loop", disk + ".image", disk)
        shutil.copytree(disk + ".backup", disk + "/d", dirs_exist_ok=True)
    assert is_kept(), "the copy itself replaced the bytes"
    for host in HOSTS:
        c.start(host)
    end = time.time() + 20
    while (kept := is_kept()) and time.time() < end:
        time.sleep(0.5)
    for disk in disks:
        run("umount", "--lazy", disk)
finish(kept, "the newer coflow's bytes are " + ("kept" if kept else "deleted"))
