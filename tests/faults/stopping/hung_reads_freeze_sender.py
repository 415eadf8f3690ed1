#!/usr/bin/env python3
"""A source that hangs after it was opened stops no other, and fails its own coflow after the host timeout.

An on-access scanner (fanotify) lets each of twelve sources be opened once, and holds every later opening, which is how
their bytes are read. The next coflow from another disk of the host must complete, the daemon must go on answering, and the first
coflow must get a verdict. The host timeout is 8 s. `--control` has the scanner allow all. Needs root."""

import ctypes
import os
import struct
import subprocess
import sys
import threading
import time

from rig import MIB, Cluster, finish

OPEN_PERM, ALLOW, CONTROL = 0x10000, 1, "--control" in sys.argv


def scan(events):
    seen = set()
    while True:
        fd = struct.unpack_from("i", os.read(events, 24), 16)[0]
        inode = os.fstat(fd).st_ino
        if CONTROL or inode not in seen:
            seen.add(inode)
            os.write(events, struct.pack("iI", fd, ALLOW))
            os.close(fd)


def submit(paths):
    flows = [{"from": 0, "to": 1, "path": path} for path in paths]
    return c.submit(2, {"flows": flows})[0]


with Cluster(4) as c:
    timeout = "host_timeout_ms = %d"
    c.boot(lambda host, text: text.replace(timeout % 60000, timeout % 8000))
    plain = c.file("plain", os.urandom(MIB))
    os.mkdir(c.root + "/scanned")
    subprocess.run(["mount", "-t", "tmpfs", "none", c.root + "/scanned"], check=True)
    scanned = [c.file("scanned/%d" % n, os.urandom(MIB)) for n in range(12)]
    libc, mask = ctypes.CDLL(None), ctypes.c_uint64(OPEN_PERM)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    for path in scanned:
        assert libc.fanotify_mark(events, 1, mask, -100, path.encode()) == 0
    threading.Thread(target=scan, args=(events,), daemon=True).start()
    held = submit(scanned)
    time.sleep(2)
    status, _ = c.call(0, "GET", "/v1/host", timeout=5)
    other, own = c.outcome(2, submit([plain]), 30), c.outcome(2, held, 30)
    subprocess.run(["umount", "--lazy", c.root + "/scanned"], check=True)
finish(
    (status, other, own)
    == (200, "complete", "complete" if CONTROL else "source_missing"),
    "GET /v1/host gives %d, the other coflow is %s, and the held one %s"
    % (status, other, own),
)
