#!/usr/bin/env python3
"""P1: a read "never gives short, empty or mixed data".

A sender has its sources on ext4, XFS and Btrfs, on thin volumes whose pools are full. It is paused for each call, and in a second round it is down. In a third it is paused for the rename of a late source, and in a fourth for a call that awaits it.
Meanwhile the writebacks fail, another program is told of every error, and the pages are evicted. Each coflow must fail.
A file that is written once the pools have room must be sent, and so must a sparse one. It needs root and loop devices.
"""

import contextlib
import mmap
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from device import run
from rig import MIB, UNBOUND, Cluster, finish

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


def submit(host, path, late=False, query="", **more):
    flows = [{"from": host, "to": 3, "path": path, "late": late}]
    url, _, answer = c.submit(3, {"flows": flows, **more}, query)
    return answer.get("code", url)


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
    cases = [
        (kind, fault)
        for fault in ("paused", "down", "late", "awaited")
        for kind in KINDS
    ]
    for kind, fault in cases:
        mount(kind, f"{kind}-{fault}", stack)
    c.boot()
    caller = stack.enter_context(ThreadPoolExecutor())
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
        if fault == "awaited":
            call = caller.submit(submit, 0, path, await_senders=True)
            time.sleep(1.5)
        else:
            url = url or submit(0, path, query=UNBOUND)
        lose(path)
        os.remove(f"{c.dir}/pool-{name}/others")
        if fault != "down":
            c.daemons[0].send_signal(signal.SIGCONT)
        else:
            c.start(0)
        url = url or call.result()
        end = c.outcome(3, url, 30) if url.startswith("/") else url
        ends[name] = c.check(3, url, DATA) if end == "complete" else end
        url = submit(0, c.file(name + "/later", DATA))
        assert (c.outcome(3, url, 30), c.check(3, url, DATA)) == ("complete", "ok")
    for kind in KINDS:
        path = c.file(f"{kind}-awaited/sparse", DATA[:MIB])
        run("fallocate", "--offset", "2M", "--length", "1M", path)
        url, sparse = submit(0, path, await_senders=True), DATA[:MIB] + bytes(2 * MIB)
        assert (c.outcome(3, url, 30), c.check(3, url, sparse)) == ("complete", "ok")
    # A sender that comes late to a call still sends a source whose own bytes show no sign.
    with open(c.root + "/xfs-awaited/spill", "wb", buffering=0) as spill:
        os.posix_fallocate(spill.fileno(), 0, 2 * MIB)
        spill.write(DATA[:MIB])
        flow = {"from": 0, "to": 3, "extents": [{"path": spill.name, "length": MIB}]}
        c.daemons[0].send_signal(signal.SIGSTOP)
        call = caller.submit(c.submit, 3, {"flows": [flow], "await_senders": True})
        time.sleep(1.5)
        c.daemons[0].send_signal(signal.SIGCONT)
        url = call.result()[0]
        assert c.outcome(3, url, 30) == "complete"
        assert c.check(3, url, DATA[:MIB]) == "ok"
finish(all(end.startswith("source_") for end in ends.values()), f"they end {ends}")
