#!/usr/bin/env python3
"""A read of a long partition with `checksums` has a damaged copy fetched again.

docs/storage.md: "A copy that is corrupt, short or missing is read again, and is then fetched anew while the reader waits."

A shuffle with two partitions completes, and its source stays. One bit flips on the receiver's disk, near the end of the first
partition, which has 12 MiB. A client reads that partition with `checksums`, and repeats the call for 30 s. It should get the bytes.
Every call gives `unavailable`, and nothing is fetched. With `--control`, the client asks for no checksums.
"""

import glob
import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

CHECKSUMS = "--control" not in sys.argv
parts = [os.urandom(12 * MIB + 12_345), os.urandom(MIB)]

with Cluster(2) as c:
    c.boot()
    index = struct.pack(">3Q", 0, len(parts[0]), sum(map(len, parts)))
    sender = {
        "host": 0,
        "path": c.file("data", b"".join(parts)),
        "index": c.file("index", index),
    }
    shuffle = {"senders": [sender], "receivers": [{"host": 1}], "partitions": [0, 2]}
    url = c.submit(0, {"shuffles": [shuffle]})[0]
    assert c.outcome(0, url, 30) == "complete"
    flipped = 0
    for path in glob.glob(c.home(1) + "/data/segment-[0-9]*"):
        with open(path, "r+b") as segment:
            if (at := segment.read().find(parts[0][-16:])) >= 0:
                flipped += os.pwrite(segment.fileno(), bytes([parts[0][-16] ^ 1]), at)
                os.fsync(segment)
    assert flipped == 1
    request, end, calls = (
        {"first": 0, "end": 1, "checksums": CHECKSUMS},
        time.time() + 30,
        0,
    )
    while time.time() < end:
        status, body = c.call(1, "POST", url + "/partitions", request)
        calls += 1
        if status == 200:
            break
        time.sleep(0.5)
    is_right = status == 200 and body[16 + 4 * CHECKSUMS :] == parts[0]
finish(
    is_right, "call %d gives %.200s" % (calls, "the partition" if is_right else body)
)
