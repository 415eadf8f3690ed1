#!/usr/bin/env python3
"""A slow source costs only time: one fails as hung only if an opening or a read hangs for the host timeout.

One flow has a slice from each of 700 maps. Every `open` of their files takes 5 ms, as on NFS or behind an on-access scanner, and none hangs.
The host timeout is 6 s. The coflow must complete. `--control` names the same bytes as `extents`. `--default` keeps the timeout of 60 s, with
5,000 maps and 7 ms. Needs root."""

import ctypes
import os
import struct
import sys
import threading
import time

from rig import Cluster, finish

MAPS, DELAY, TIMEOUT = (
    (5000, 0.007, 60000) if "--default" in sys.argv else (700, 0.005, 6000)
)
SIZE = 20_000
slowest = 0.0


def scan(events):
    global slowest
    while True:
        fd = struct.unpack("IBBHQii", os.read(events, 24))[5]
        began = time.monotonic()
        time.sleep(DELAY)
        os.write(events, struct.pack("iI", fd, 1))
        os.close(fd)
        slowest = max(slowest, time.monotonic() - began)


with Cluster(3) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d" % TIMEOUT
        )
    )
    index, files, extents, want = struct.pack(">2Q", 0, SIZE), [], [], b""
    for n in range(MAPS):
        data = os.urandom(SIZE)
        files.append([c.file("m/%d.data" % n, data), c.file("m/%d.index" % n, index)])
        extents += [{"path": path} for path in files[-1][::-1]]
        want += index + data
    time.sleep(1)
    libc = ctypes.CDLL(None, use_errno=True)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    # FAN_OPEN_PERM, on the children of this one directory.
    assert (
        libc.fanotify_mark(
            events, 1, ctypes.c_uint64(0x8010000), -100, (c.root + "/m").encode()
        )
        == 0
    )
    for _ in range(20):
        threading.Thread(target=scan, args=(events,), daemon=True).start()
    slices = {"prefix": "", "files": files, "first": 0, "end": 1}
    source = {"extents": extents} if "--control" in sys.argv else {"slices": slices}
    began = time.monotonic()
    url, status, body = c.submit_until_bound(
        0, {"flows": [{"from": 0, "to": 1, **source}]}, timeout=300
    )
    assert status == 200, body
    body = c.call(0, "GET", url + "?wait_ms=500000", timeout=520)[1]
    good = (
        body.get("state") == "complete"
        and c.call(1, "GET", url + "/flows/0/0")[1] == want
    )
finish(
    good,
    "after %.0f s the coflow is %s %s; the slowest open took %.0f ms"
    % (
        time.monotonic() - began,
        body.get("state"),
        body.get("failure", ""),
        slowest * 1000,
    ),
)
