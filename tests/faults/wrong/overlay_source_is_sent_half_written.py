#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error". No fault.

The root is on overlayfs, as a container's files are. A finished, closed file of 256 MiB is submitted as `late`. Once that is answered and the sender has begun to read,
a second run of the job rewrites half of the last 2 MiB in place, and the other half when the coflow has a verdict, or after 4 s. The coflow must fail, or have the old or the new bytes.
With --paused the source is not `late`, and the sender is paused for a moment during its first pass. With --control the root is on ext4, and with --fuse on a file system that
the daemon does not know, and with --ramfs on one that grants no leases. With --mapped the second run maps the file and closes it.
With --missed the sender is paused from before the call. With --appends the source is an extent, and the second run also appends. It needs root."""

import ctypes
import mmap
import os
import signal
import subprocess
import sys
import time
from functools import partial

from rig import MIB, Cluster, finish
from rigs.absence import Call, await_answer

SIZE, OLD, NEW = 256 * MIB, b"o" * 2 * MIB, b"n" * 2 * MIB
TAIL, PAUSED = SIZE - len(OLD), "--paused" in sys.argv
MISSED = "--missed" in sys.argv


def bytes_read():
    with open("/proc/%d/io" % sender.pid) as counts:
        return int(counts.readline().split()[1])


def write_through_map(file):
    """Python's own maps keep a descriptor."""
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(SIZE)
    libc.mmap.restype = ctypes.c_void_p
    at = libc.mmap(
        None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)
    )
    file.close()
    return lambda data, offset: ctypes.memmove(at + offset, data, len(data))


with Cluster(4) as c:
    if "--fuse" in sys.argv:
        os.mkdir(c.dir + "/real")
        subprocess.run(["bindfs", c.dir + "/real", c.root], check=True)
    elif "--ramfs" in sys.argv:
        subprocess.run(["mount", "-t", "ramfs", "none", c.root], check=True)
    elif "--control" not in sys.argv:
        for name in "lower", "upper", "work":
            os.mkdir(c.dir + "/" + name)
        layers = f"lowerdir={c.dir}/lower,upperdir={c.dir}/upper,workdir={c.dir}/work"
        subprocess.run(
            ["mount", "-t", "overlay", "-o", layers, "none", c.root], check=True
        )
    c.boot()
    sender, path = c.daemons[0], c.file("map", b"")
    with open(path, "r+b") as first_run:
        first_run.seek(TAIL)
        first_run.write(OLD)
    time.sleep(1.5)
    flow = {"from": 0, "to": 1, "path": path, "late": not PAUSED}
    if "--appends" in sys.argv:
        flow["extents"] = [{"path": flow.pop("path"), "length": SIZE}]
    if MISSED:
        sender.send_signal(signal.SIGSTOP)
    before, call = bytes_read(), Call(c, {"flows": [flow]})
    while not MISSED and bytes_read() < before + MIB:
        time.sleep(0.001)
    if PAUSED:
        sender.send_signal(signal.SIGSTOP)
    url = await_answer(c, call) if PAUSED else call.url
    assert call.future.result()[0] == 200
    with open(path, "r+b", buffering=0) as writer:
        write = (
            write_through_map(writer)
            if "--mapped" in sys.argv
            else partial(os.pwrite, writer.fileno())
        )
        write(NEW[:MIB], TAIL)
        if "--appends" in sys.argv:
            write(b"more", SIZE)
        sender.send_signal(signal.SIGCONT)
        c.outcome(2, url, 4)
        write(NEW[MIB:], TAIL + MIB)
    end = c.outcome(2, url, 120)
    status, data = c.call(1, "GET", url + "/flows/0/0")
    subprocess.run(["umount", "--lazy", "--quiet", c.root], check=False)
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data[TAIL:] in (OLD, NEW)),
    "the coflow is %s, and a read gives %s" % (end, got),
)
