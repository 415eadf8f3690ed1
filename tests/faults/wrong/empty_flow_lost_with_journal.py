#!/usr/bin/env python3
# Mechanism: the store's files
"""After a flipped bit in the journal, saved flows are found in the segments.

A receiver's partitions of a complete shuffle are empty. The source is cleaned up, and a neighbour is released. Then one bit flips
in the receiver's journal. The shuffle must still be read. With `--both`, 40 shuffles have one empty partition of three, are
compacted, and a bit flips in each journal file. With `--control` every partition has at least one byte.
"""

import glob
import os
import struct
import sys
import time

from rig import Cluster, finish, new_id


def save(sizes):
    url, data = "/v1/coflows/" + new_id(), os.urandom(sum(sizes))
    ends = [sum(sizes[:n]) for n in range(len(sizes) + 1)]
    index = c.file(url[-12:] + ".index", struct.pack(">%dQ" % len(ends), *ends))
    sender = {"host": 0, "path": c.file(url[-12:], data), "index": index}
    shuffle = {"senders": [sender], "receivers": [{"host": 1}] * len(sizes)}
    body = c.call(0, "PUT", url + "?wait_ms=10000", {"shuffles": [shuffle]})[1]
    assert body["state"] == "complete", body
    return url


def read(url):
    return c.call(1, "POST", url + "/read", {"flows": [{"index": 0, "count": 3}]})[1]


with Cluster(4) as c:
    c.boot()
    middle = int("--control" in sys.argv)
    count, crowd = (40, 1) if "--both" in sys.argv else (1, 0)
    pairs = [
        (save([1000 * crowd + middle, middle, 1000 * crowd + middle]), save([12000]))
        for _ in range(count)
    ]
    for path in glob.glob(c.root + "/*"):
        os.remove(path)
    for _, released in pairs:
        assert c.call(0, "DELETE", released)[0] == 200
    time.sleep(10)
    right = {url: read(url) for url, _ in pairs}
    assert all(len(data) == 48 + 2000 * crowd + 3 * middle for data in right.values())
    c.kill(1)
    generation = lambda path: open(path, "rb").read(16)[12:16][::-1]
    for path in (
        glob.glob(c.home(1) + "/data/segment-journal-*")
        if "--both" in sys.argv
        else [max(glob.glob(c.home(1) + "/data/segment-journal-*"), key=generation)]
    ):
        with open(path, "r+b") as journal:
            byte = os.pread(journal.fileno(), 1, 50)[0]
            os.pwrite(journal.fileno(), bytes([byte ^ 1]), 50)
    c.start(1)
    time.sleep(8)
    wrong = [url for url in right if read(url) != right[url]]
    each = [
        c.call(1, "GET", "%s/flows/0/%d" % (url, n))[1]
        for url in wrong[:1]
        for n in range(3)
    ]
finish(
    not wrong,
    "%d of %d shuffles cannot be read; the flows of the first give %s"
    % (
        len(wrong),
        count,
        [it["code"] if isinstance(it, dict) else "%d bytes" % len(it) for it in each],
    ),
)
