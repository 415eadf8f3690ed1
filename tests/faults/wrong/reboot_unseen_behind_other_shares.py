#!/usr/bin/env python3
# Mechanism: the file of mounts
"""docs/guarantees.md: "A power cut on a sender fails the coflows whose unsaved sources were not synced."

This is power_cut_unseen_behind_other_shares.py with a boot, as every real power cut has. The record beside the socket is gone with /run, and the daemon
starts in a time namespace whose uptime began at the cut. `--control` has one coflow in place of 60. It needs root and a loop device.
"""

import collections
import ctypes
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from device import Image, run
from rig import UNBOUND, Cluster, finish

SENDER, RECEIVER, FRONT = 0, 1, 2
COUNT = 1 if "--control" in sys.argv else 60
NEW_TIME = 0x80

with Cluster(6) as c, ThreadPoolExecutor(30) as pool:
    disk = Image(c.dir + "/image", c.root + "/disk")
    c.boot()
    time.sleep(1)
    data, paths = os.urandom(100_000), [f"{disk.point}/{it}" for it in range(COUNT)]
    c.kill(SENDER)
    for path in paths:
        with open(path, "wb") as out:
            os.posix_fallocate(out.fileno(), 0, len(data))
            out.write(data)
    # Any sync on the file system, or the next five seconds, would save the names as this does.
    os.fsync(top := os.open(disk.point, os.O_RDONLY))
    os.close(top)

    def submit(path):
        url = "/v1/coflows/" + c.call(FRONT, "POST", "/v1/ids")[1]["id"]
        flow = {"from": SENDER, "to": RECEIVER, "path": path, "bytes": len(data)}
        assert c.call(FRONT, "PUT", url + UNBOUND, {"flows": [flow]})[0] == 202
        return url

    urls = list(pool.map(submit, paths))
    disk.shut_down()
    run("umount", disk.point)
    Path(c.home(SENDER), "api.sock.mounts").unlink(missing_ok=True)
    time.sleep(1)
    booted_at = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    disk.mount()
    time.sleep(3)

    def enter_new_boot():
        assert ctypes.CDLL(None).unshare(NEW_TIME) == 0
        Path("/proc/self/timens_offsets").write_text(f"boottime {-booted_at} 0")

    c.start(SENDER, preexec_fn=enter_new_boot)
    ends = collections.Counter(
        (c.outcome(FRONT, url, 30), c.check(RECEIVER, url, data)) for url in urls
    )
    disk.detach()
finish(("complete", "wrong bytes") not in ends, f"verdicts and reads: {dict(ends)}")
