#!/usr/bin/env python3
"""P1: a read gives "one whole version of the source or an error, never short, empty or mixed data". docs/sources.md: a sender that opens a source after
its call needs proof that it was synced, or that its file system has stayed mounted.

The daemons see an empty /sys/dev/block, as in a container of a Podman that masks it by default. Two closed, unsynced files on ext4 are submitted while their
receiver is paused. The sender is killed, and its sources' disk drops out and is mounted again, so one file is zeros and the other empty. Each coflow must fail.
Both complete. `--control` leaves /sys/dev/block as it is. It needs root and a loop device.
"""

import os
import signal
import sys
import time

from device import Image
from rig import MIB, Cluster, finish
from rigs.field import own_mounts, run

SENDER, RECEIVER, FRONT = 0, 1, 2
DATA = os.urandom(MIB)

own_mounts()
if "--control" not in sys.argv:
    run("mount", "-t", "tmpfs", "-o", "ro", "masked", "/sys/dev/block")
with Cluster(6) as c:
    disk = Image(c.dir + "/image", c.root + "/disk")
    c.boot()
    time.sleep(1)
    urls = {it: c.submit(FRONT, {"open": True})[0] for it in ("preallocated", "plain")}
    for name in urls:
        with open(f"{disk.point}/{name}", "wb") as out:
            if name == "preallocated":
                os.posix_fallocate(out.fileno(), 0, MIB)
            out.write(DATA)
    # The next five seconds would save the names as this does.
    os.fsync(top := os.open(disk.point, os.O_RDONLY))
    os.close(top)
    c.daemons[RECEIVER].send_signal(signal.SIGSTOP)
    for name, url in urls.items():
        flow = {"from": SENDER, "to": RECEIVER, "path": f"{disk.point}/{name}"}
        status, body = c.call(FRONT, "PUT", url + "/batches/0", {"flows": [flow]})
        assert status == 200, body
    disk.shut_down()
    c.kill(SENDER)
    c.kill(RECEIVER)
    run("umount", disk.point)
    disk.mount()
    c.start(SENDER)
    c.start(RECEIVER)
    good, ends = True, []
    for name, url in urls.items():
        c.call(FRONT, "POST", url + "/seal")
        end = c.outcome(FRONT, url, 30)
        if (
            end == "complete"
            and (got := c.call(RECEIVER, "GET", url + "/flows/0/0")[1]) != DATA
        ):
            good, end = (
                False,
                f"complete with {len(got)} bytes, of which {got.count(0)} are zeros",
            )
        ends.append(f"the {name} file of 1 MiB ends {end}")
    disk.detach()
finish(good, "; ".join(ends))
