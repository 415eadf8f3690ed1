#!/usr/bin/env python3
"""P1: a read "never gives short, empty or mixed data".

A sender has its sources on ext4, XFS and Btrfs, on thin volumes whose pools are full. It is paused for each call, and in a second round it is down. In a third it is paused for the rename of a late source.
Meanwhile the writebacks fail, another program is told of every error, and the pages are evicted. Each coflow must fail.
A file that is written once the pools have room must be sent. It needs root and loop devices.
"""

import contextlib
import mmap
import os
import signal
import subprocess

from device import run
from rig import MIB, Cluster, finish

DATA = os.urandom(24 * MIB)
KINDS = {"ext4": ["-b", "4096", "-E", "lazy_itable_init=0"], "xfs": [], "btrfs": []}


def mount(kind, name, stack):
    pool, point = f"{c.dir}/pool-{name}", f"{c.root}/{name}"
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=330M", "pool", pool)
    stack.callback(run, "umount", "--lazy", pool)
    run("truncate", "--size", "300M", pool + "/image")
    run("mkfs." + kind, "-q", *KINDS[kind], pool + "/image")
    run("fallocate", "--length", "300M", pool + "/image")
    run("mount", "--mkdir", "-o", "loop,nodiscard", pool + "/image", point)
    stack.callback(run, "umount", "--lazy", point)
    # Only the blocks that data can take lose their place in the pool.
    mark = b"\xa5" * (MIB // 4)
    with contextlib.suppress(OSError), open(point + "/all", "wb", buffering=0) as out:
        while out.write(mark):
            pass
    run("sync", "--file-system", point)
    os.remove(point + "/all")
    run("sync", "--file-system", point)
    with open(pool + "/image", "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        for at in range(0, len(image), len(mark)):
            if image[at : at + len(mark)] == mark:
                image.madvise(mmap.MADV_REMOVE, at, len(mark))
    room = os.statvfs(pool)
    run("fallocate", "--length", str(room.f_bavail * room.f_frsize), pool + "/others")


def submit(host, path, late=False):
    return c.submit(
        3, {"flows": [{"from": host, "to": 3, "path": path, "late": late}]}
    )[0]


def lose(path):
    with open(path, "rb") as source:
        with contextlib.suppress(OSError):
            os.fdatasync(source.fileno())
        subprocess.run(["sync", "-f", path], check=False, capture_output=True)
        os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with contextlib.suppress(OSError):
            assert source.read() != DATA


ends = {}
with Cluster(5) as c, contextlib.ExitStack() as stack:
    cases = [(kind, fault) for fault in ("paused", "down", "late") for kind in KINDS]
    for kind, fault in cases:
        mount(kind, f"{kind}-{fault}", stack)
    c.boot()
    for kind, fault in cases:
        name = f"{kind}-{fault}"
        assert c.outcome(3, submit(0, c.file("first-" + name, b"1")), 30) == "complete"
        draft, path = c.file(name + "/draft", DATA), f"{c.root}/{name}/part"
        url = submit(0, path, late=True) if fault == "late" else None
        if fault == "down":
            c.kill(0)
        else:
            c.daemons[0].send_signal(signal.SIGSTOP)
        os.rename(draft, path)
        url = url or submit(0, path)
        lose(path)
        os.remove(f"{c.dir}/pool-{name}/others")
        if fault != "down":
            c.daemons[0].send_signal(signal.SIGCONT)
        else:
            c.start(0)
        end = c.outcome(3, url, 30)
        ends[name] = c.check(3, url, DATA) if end == "complete" else end
        url = submit(0, c.file(name + "/later", DATA))
        assert (c.outcome(3, url, 30), c.check(3, url, DATA)) == ("complete", "ok")
finish(all(end.startswith("source_") for end in ends.values()), f"they end {ends}")
