#!/usr/bin/env python3
"""By docs/sources.md, a new source that finds its file changed has the sources checked that may have seen the same bytes. No fault.

A producer preallocates a file, fills it and keeps it open. It adds the first half as a batch. Once that is saved, it writes the whole file
anew and adds the second half. The coflow must fail, or have one version. With --control the file is closed before each call,
and with --mapped it is written through a map."""

import mmap
import os
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(3) as c:
    c.boot()
    time.sleep(1.5)
    url, spill = c.submit(2, {"open": True})[0], open(c.root + "/spill", "w+b", 0)
    os.posix_fallocate(spill.fileno(), 0, 2 * MIB)
    view = mmap.mmap(spill.fileno(), 0) if "--mapped" in sys.argv else None
    for n, version in enumerate([b"o", b"n"]):
        if spill.closed:
            spill = open(spill.name, "r+b", 0)
        if view:
            view[:] = version * 2 * MIB
        else:
            os.pwrite(spill.fileno(), version * 2 * MIB, 0)
        if "--control" in sys.argv:
            spill.close()
        extent = {"path": spill.name, "offset": n * MIB, "length": MIB}
        batch = {"flows": [{"from": 0, "to": 1, "extents": [extent]}]}
        status, body = c.call(2, "PUT", url + "/batches/%d" % n, batch)
        assert n or status == 200, body
        c.outcome(2, url, 2)
    spill.close()
    if view:
        view.close()
    c.call(2, "POST", url + "/seal")
    end = c.outcome(2, url, 90)
    reads = [c.call(1, "GET", url + "/flows/%d/0" % n) for n in range(2)]
data = b"".join(body for status, body in reads if status == 200)
finish(
    end == "source_changed" or (end == "complete" and data == b"n" * 2 * MIB),
    "the coflow is %s, and reads give %d old and %d new bytes"
    % (end, data.count(b"o"), data.count(b"n")),
)
