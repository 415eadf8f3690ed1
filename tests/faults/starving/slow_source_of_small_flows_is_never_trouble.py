#!/usr/bin/env python3
"""A wait with `until=trouble` ends in about 1.5 s for a host that "is idle while flows wait for it, as with a slow source".

Hosts 1 to 4 each send 4,000 flows of 4 kB to hosts 0 and 5. Each read of host 1's file takes 20 ms (fanotify), so it alone is left with
work. Once the others are done, the owner must hear within 10 s that host 1 is slow. With `--control` the flows have 32 kB. Needs root.
"""

import ctypes
import os
import struct
import sys
import threading
import time

from rig import UNBOUND, Cluster, finish

ACCESS_PERM, ALLOW, PARTS = 0x20000, 1, 4000
SIZE = 32_000 if "--control" in sys.argv else 4_000


def delay(events):
    while True:
        fd = struct.unpack_from("i", os.read(events, 24), 16)[0]
        time.sleep(0.02)
        os.write(events, struct.pack("iI", fd, ALLOW))
        os.close(fd)


with Cluster(6) as c:
    c.boot()
    index = c.file(
        "index", struct.pack(">%dQ" % (PARTS + 1), *range(0, (PARTS + 1) * SIZE, SIZE))
    )
    plain, slow = [c.file(name, bytes(PARTS * SIZE)) for name in ("plain", "slow")]
    libc = ctypes.CDLL(None, use_errno=True)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    assert (
        libc.fanotify_mark(events, 1, ctypes.c_uint64(ACCESS_PERM), -100, slow.encode())
        == 0
    )
    threading.Thread(target=delay, args=(events,), daemon=True).start()
    senders = [
        {"host": h, "path": slow if h == 1 else plain, "index": index}
        for h in (1, 2, 3, 4)
    ]
    receivers = [{"host": 0}, {"host": 5}] * (PARTS // 2)
    url, status, body = c.submit(
        2, {"shuffles": [{"senders": senders, "receivers": receivers}]}, UNBOUND
    )
    assert status == 202, body
    while c.call(2, "GET", url)[1]["flows_saved"] < 3 * PARTS + 50:
        time.sleep(0.5)
    began = time.monotonic()
    body = c.call(2, "GET", url + "?wait_ms=10000&until=trouble&known=slow:0,slow:5")[1]
    took = time.monotonic() - began
finish(
    {"host": 1, "kind": "slow"} in body.get("troubles", []),
    "after %.1f s the stage is %s with %d of %d flows saved, and troubles %s"
    % (
        took,
        body["state"],
        body["flows_saved"],
        body["flows"],
        body.get("troubles", []),
    ),
)
