#!/usr/bin/env python3
"""On XFS, a writeback fails after the call while the sender is paused or down. The coflow completes with older bytes.

Promise: P1, and P5: "Killing, pausing, cutting off or restarting a host may cost time, never a right answer."

Steps: a producer overwrites a file in place, closes it and submits it, while the sender's daemon is paused or down. The
disk then fails for that file's writeback, another program is told of that, and the pages are evicted. If the daemon is
down, that program also runs `sync -f`. The daemon goes on.
Expected: a failure, or the submitted bytes. Came: `complete`, with the file's earlier bytes.
With --control the disk does not fail. It needs root, FUSE and a loop device.
"""

import os
import signal
import subprocess

from rig import MIB, Cluster, finish
from rigs.mishaps import CONTROL, lose_writeback, said, xfs_device

OLD, NEW = os.urandom(MIB), os.urandom(MIB)


def end_of(fault):
    with Cluster(6) as c:
        disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
        c.boot()
        c.save(0, 1, 1)
        path = c.file("disk/part", OLD)
        subprocess.run(["sync", "-f", path], check=True)
        with open(path, "r+b") as out:
            out.write(NEW)
        c.kill(0) if fault == "down" else c.daemons[0].send_signal(signal.SIGSTOP)
        url, *answer = c.submit(
            1, {"flows": [{"from": 0, "to": 1, "path": path, "bytes": MIB}]}
        )
        if not CONTROL:
            lose_writeback(disk, path)
        if fault == "down":
            subprocess.run(["sync", "-f", path], check=False, capture_output=True)
            c.start(0)
        else:
            c.daemons[0].send_signal(signal.SIGCONT)
        end = c.outcome(1, url, 30) if answer[0] == 200 else said(answer)
        got = c.call(1, "GET", url + "/flows/0/0")[1]
        c.kill(0)
        disk.remove()
    if isinstance(got, dict):
        return end, got["code"]
    return end, {NEW: "ok", OLD: "older bytes"}.get(got, "other bytes")


ends = {fault: end_of(fault) for fault in ("paused", "down")}
finish(
    not any(got.endswith(" bytes") for _, got in ends.values()),
    f"the verdicts and reads are {ends}",
)
