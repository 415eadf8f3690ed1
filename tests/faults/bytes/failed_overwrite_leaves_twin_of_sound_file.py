#!/usr/bin/env python3
"""The premise of journal/lost-pages-by-inference.md: whoever comes later cannot tell a failed overwrite from a sound file.

One file is written in two steps, and synced. Its twin gets the same bytes, is synced, and is then overwritten, but a full
thin volume refuses that. Other programs take the errors and read both files back.
All that the kernel shows of the two must agree, on XFS and on Btrfs. If it does not, a sender could use the difference.
It needs root, FUSE and a loop device.
"""

import ctypes
import errno
import os
import re
import subprocess
import time
from pathlib import Path

from rig import MIB, finish
from rigs.mishaps import failing_device, lose_writeback

BASE, LIBC = os.environ["TMPDIR"], ctypes.CDLL(None)
OLD, NEW = os.urandom(MIB), os.urandom(MIB)
SYS_CACHESTAT = 451


def produce(point: str, disk, fails: bool) -> str:
    with open(draft := point + "/draft", "wb", buffering=0) as out:
        out.write(OLD if fails else OLD[:-1])
        if fails:
            os.fsync(out.fileno())
            out.seek(0)
        time.sleep(0.1)
        out.write(NEW if fails else OLD[-1:])
    time.sleep(0.1)
    os.rename(draft, path := point + "/part")
    if fails:
        lose_writeback(disk, path, errno.ENOSPC)
    subprocess.run(["sync", "-f", path], check=False, capture_output=True)
    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
        file.read()
    return path


def observe(path: str) -> dict[str, object]:
    fd, pages = os.open(path, os.O_RDONLY | os.O_NOATIME), (ctypes.c_uint64 * 5)()
    LIBC.syscall(SYS_CACHESTAT, fd, (ctypes.c_uint64 * 2)(), pages, 0)
    about = os.fstat(fd)
    extents = subprocess.check_output(["filefrag", "-v", path], text=True)
    counters = Path("/sys/fs/btrfs").glob(f"{uuid_of(path)}/devinfo/*/error_stats")
    seen = {
        "bytes": os.pread(fd, 2 * MIB, 0) == OLD,
        "size": (about.st_size, about.st_blocks),
        "times": (about.st_atime < about.st_mtime, about.st_mtime < about.st_ctime),
        "extents": set(re.findall("unwritten|delalloc|shared|inline", extents)),
        "first hole": os.lseek(fd, 0, os.SEEK_HOLE),
        "cached, dirty, under way, evicted": list(pages),
        "errors": (LIBC.fsync(fd), LIBC.syncfs(fd)),
        "counted": [it.read_text() for it in counters],
    }
    os.close(fd)
    return seen


def uuid_of(path: str) -> str:
    source = ["findmnt", "-no", "SOURCE", "-T", path]
    device = subprocess.check_output(source, text=True).strip()
    probe = ["blkid", "-p", "-o", "value", "-s", "UUID", device]
    return subprocess.check_output(probe, text=True).strip()


differences = {}
for kind in "xfs", "btrfs":
    twins = []
    for fails in False, True:
        point = f"{BASE}/{kind}-{fails}"
        disk = failing_device(kind, point + ".disk", point)
        twins.append(observe(produce(point, disk, fails)))
        disk.remove()
    sound, failed = twins
    assert sound["bytes"] and sound["cached, dirty, under way, evicted"][0], sound
    assert sound["counted"] or kind == "xfs", sound
    differences[kind] = {k: (v, failed[k]) for k, v in sound.items() if v != failed[k]}
finish(not any(differences.values()), f"the twins differ in {differences}")
