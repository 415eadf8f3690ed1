#!/usr/bin/env python3
"""A source fails only if it hangs for the host timeout, and not because its device is slow and busy.

A scanner (fanotify) takes 0.4 s over the first opening of each file on one device. Forty coflows each join ten such files, so that they take
longer in all than the host timeout of 5 s. All must complete. Needs root."""

import ctypes
import os
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

OPEN_PERM, ALLOW = 0x10000, 1


def allow(events, fd):
    os.write(events, struct.pack("iI", fd, ALLOW))
    os.close(fd)


def scan(events):
    """It remembers its verdicts."""
    seen = set()
    while True:
        fd = struct.unpack_from("i", os.read(events, 24), 16)[0]
        inode = os.fstat(fd).st_ino
        threading.Timer(0 if inode in seen else 0.4, allow, (events, fd)).start()
        seen.add(inode)


def send(paths):
    flow = {"from": 0, "to": 1, "extents": [{"path": path} for path in paths]}
    url, _, body = c.submit_until_bound(2, {"flows": [flow]})
    return body.get("code") or c.outcome(2, url, 60)


with Cluster(3) as c:
    timeout = "host_timeout_ms = %d"
    c.boot(lambda host, text: text.replace(timeout % 60000, timeout % 5000))
    sources = [[c.file("%d/%d" % (n, m), b"x") for m in range(10)] for n in range(40)]
    libc, mask = ctypes.CDLL(None), ctypes.c_uint64(OPEN_PERM)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    for path in (path for paths in sources for path in paths):
        assert libc.fanotify_mark(events, 1, mask, -100, path.encode()) == 0
    threading.Thread(target=scan, args=(events,), daemon=True).start()
    with ThreadPoolExecutor(40) as pool:
        ends = list(pool.map(send, sources))
finish(
    set(ends) == {"complete"},
    "%d of 40 complete; the ends are %s" % (ends.count("complete"), set(ends)),
)
