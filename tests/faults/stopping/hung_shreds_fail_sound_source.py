#!/usr/bin/env python3
"""A source whose read hangs is set aside after 250 ms, and stops no other.

Two coflows each send 5,000 short extents of a file of their own. An on-access scanner holds the first one's file. The second
file is not watched, and is on another file system. Its coflow must complete. The host timeout is 6 s. `--control` leaves the
scanner out, and with `--few` the second flow has 50 extents. Needs root."""

import ctypes
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish


def submit(path, count, to):
    extents = [{"path": path, "offset": 100 * n, "length": 8} for n in range(count)]
    url, status, body = c.submit(
        0, {"flows": [{"from": 0, "to": to, "extents": extents}]}
    )
    assert status == 200, body
    return url


if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
with Cluster(6) as c:
    os.mkdir(c.root + "/other")
    subprocess.run(["mount", "-t", "tmpfs", "none", c.root + "/other"], check=True)
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    time.sleep(1.5)
    scanned, sound = (
        c.file("scanned", os.urandom(MIB)),
        c.file("other/sound", os.urandom(MIB)),
    )
    # So that the scanner starts between the opening and the first read.
    c.kill(1)
    submit(scanned, 5000, 1)
    libc = ctypes.CDLL(None, use_errno=True)
    events = libc.fanotify_init(4 | 1, os.O_RDONLY)
    if "--control" not in sys.argv:
        assert (
            libc.fanotify_mark(
                events, 1, ctypes.c_uint64(0x10000), -100, scanned.encode()
            )
            == 0
        )
    c.start(1)
    time.sleep(3)
    url = submit(sound, 50 if "--few" in sys.argv else 5000, 2)
    status = c.call(0, "GET", url + "?wait_ms=15000")[1]
    os.close(events)
finish(
    status.get("state") == "complete",
    "the sound file's coflow is %s %s"
    % (status.get("state"), status.get("failure", "")),
)
