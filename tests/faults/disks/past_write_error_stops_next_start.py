#!/usr/bin/env python3
"""A Btrfs disk fails a few writes and works again. The daemon's next start, on that healthy disk, must succeed.

Promise: P5, and docs/storage.md: after a failed write "the bytes are written again from memory, elsewhere", and the host
"recovers by itself". Only a start that cannot read a frame which it needs may stop.

Steps: host 0 has one disk. Eight times, that fails one write of flow bytes, and the coflow completes all the same. Later the
daemon is stopped cleanly, and is started until it stays up.
Expected: the first start does, and every flow can be read. With --control no write fails. `xfs` or `ext4` replaces Btrfs.
It needs root, FUSE and a loop device.
"""

import os
import sys
import time

from rig import Cluster, finish
from rigs.mishaps import CONTROL, failing_device

KIND = next((it for it in sys.argv[1:] if not it.startswith("--")), "btrfs")


def save(c, fails):
    data = os.urandom(200_000)
    disk.doomed.extend([data[:32]] * fails)
    flows = [{"from": 1, "to": 0, "path": c.file(data[:8].hex(), data)}]
    url, _, body = c.submit(1, {"flows": flows}, "?wait_ms=20000")
    assert body["state"] == "complete" and not disk.doomed, body
    os.unlink(flows[0]["path"])
    return url, data


with Cluster(3) as c:
    disk = failing_device(KIND, c.dir + "/disk", c.dir + "/point")
    own = f'dir = "{disk.point}/data"'
    c.boot(lambda host, text: text if host else text.replace('dir = "data"', own))
    saved = [save(c, fails and not CONTROL) for fails in [False, True] * 8]
    time.sleep(6)
    assert c.call(0, "GET", "/healthz")[0] == 200
    c.stop(0)
    exits = 0
    c.start(0)
    while c.daemons[0].poll() is not None and exits < 20:
        exits += 1
        c.start(0)
    ends = {c.check(0, *it) for it in saved}
    last = [it.strip() for it in open(c.home(0) + "/log") if it.startswith("error")][
        -1:
    ]
    c.kill(0)
    disk.remove()
finish(
    not exits and ends == {"ok"}, f"{exits} starts exit {last}, and reads give {ends}"
)
