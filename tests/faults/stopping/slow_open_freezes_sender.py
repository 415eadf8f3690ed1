#!/usr/bin/env python3
"""A source that hangs is set aside after 250 ms and stops no other, and a live host is not taken for dead.

An on-access scanner (fanotify, as ClamAV and Defender use it) holds the opening of one source on a local disk for 20 s. The
next coflow from the same host, whose file is not watched, must complete, and the daemon must go on answering. The host
timeout is 8 s. `--control` watches the same file and answers at once. Needs root, and TMPDIR on ext4, XFS or Btrfs.
"""

import ctypes
import os
import select
import struct
import sys
import threading
import time

from rig import MIB, Cluster, finish

OPEN_PERM, ALLOW, HOLD = 0x10000, 1, 0 if "--control" in sys.argv else 20


def scan(events):
    """Only the first opening takes time, since scanners remember their verdicts."""
    hold = HOLD
    while select.select([events], [], []):
        data = os.read(events, 24)
        fd = struct.unpack_from("i", data, 16)[0]
        time.sleep(hold)
        hold = 0
        os.write(events, struct.pack("iI", fd, ALLOW))
        os.close(fd)


def submit(path):
    return c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]


with Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    plain, scanned = (
        c.file("plain", os.urandom(MIB)),
        c.file("scanned", os.urandom(MIB)),
    )
    libc = ctypes.CDLL(None, use_errno=True)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    assert (
        libc.fanotify_mark(
            events, 1, ctypes.c_uint64(OPEN_PERM), -100, scanned.encode()
        )
        == 0
    )
    threading.Thread(target=scan, args=(events,), daemon=True).start()
    assert c.outcome(2, submit(plain), 15) == "complete"
    submit(scanned)
    time.sleep(0.5)
    bystander = submit(plain)
    status, answer = c.call(0, "GET", "/v1/host", timeout=3)
    end = c.outcome(2, bystander, 15)
finish(
    end == "complete" and status == 200,
    "the other coflow ended %s, and GET /v1/host gives %s"
    % (end, status or answer["code"]),
)
