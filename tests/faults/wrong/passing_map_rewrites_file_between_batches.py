#!/usr/bin/env python3
"""By docs/sources.md, a new source that finds its file changed has the sources checked that may have seen the same bytes. No fault.

The first half of a closed file on tmpfs is added as a batch. Once that is saved, the file is mapped, read, written anew and closed, and
its second half is added. The coflow must fail, or have one version. With --control the file is on ext4. It needs root."""

import mmap
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(3) as c:
    if "--control" not in sys.argv:
        subprocess.run(["mount", "-t", "tmpfs", "none", c.root], check=True)
    c.boot()
    path = c.file("spill", b"o" * 2 * MIB)
    time.sleep(2.5)
    url = c.submit(2, {"open": True})[0]
    for n in range(2):
        if n:
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
                view[:] = view[:].replace(b"o", b"n")
        extent = {"path": path, "offset": n * MIB, "length": MIB}
        batch = {"flows": [{"from": 0, "to": 1, "extents": [extent]}]}
        status, body = c.call(2, "PUT", url + "/batches/%d" % n, batch)
        assert n or status == 200, body
        c.outcome(2, url, 2)
    c.call(2, "POST", url + "/seal")
    end = c.outcome(2, url, 90)
    reads = [c.call(1, "GET", url + "/flows/%d/0" % n) for n in range(2)]
data = b"".join(body for status, body in reads if status == 200)
finish(
    end == "source_changed" or (end == "complete" and data == b"n" * 2 * MIB),
    "the coflow is %s, and reads give %d old and %d new bytes"
    % (end, data.count(b"o"), data.count(b"n")),
)
