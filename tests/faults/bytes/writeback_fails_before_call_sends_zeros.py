#!/usr/bin/env python3
# Expected to fail
# Shows assumption A8
"""A source whose writeback failed before its call is sent as zeros.

It breaks assumption A8 of docs/guarantees.md, on which P1 rests: a source's disk took its writes before the call.

Steps: a producer writes and closes a file on XFS, with no sync and no error. The disk fails for that file's writeback,
another program is told of that, and the pages are evicted. The producer submits it, with its size. No daemon has a fault.
Expected: a refusal, a failure or the bytes. Came: `complete`, with zeros.
With --control the disk does not fail. With --crc the checksum is declared. It needs root, FUSE and a loop device.
"""

import os
import sys

from rig import MIB, Cluster, finish
from rigs.mishaps import CONTROL, lose_writeback, said, xfs_device

DATA = os.urandom(MIB)

with Cluster(4) as c:
    disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
    c.boot()
    sound = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file("disk/sound", DATA)}]}
    )[0]
    crc = int(c.request(1, "GET", sound + "/flows/0/0").getheader("Tagflow-Crc32c"))
    flow = {"from": 0, "to": 1, "path": c.file("disk/part", DATA), "bytes": MIB}
    if "--crc" in sys.argv:
        flow["crc32c"] = crc
    if not CONTROL:
        lose_writeback(disk, flow["path"])
    url, *answer = c.submit(0, {"flows": [flow]})
    end = c.outcome(0, url, 30) if answer[0] == 200 else said(answer)
    got = c.call(1, "GET", url + "/flows/0/0")[1]
    c.kill(0)
    disk.remove()
is_wrong = isinstance(got, bytes) and got != DATA
finish(
    not is_wrong,
    f"the coflow ends {end}"
    + (f", and {got.count(0)} of its {len(got)} bytes are zeros" if is_wrong else ""),
)
