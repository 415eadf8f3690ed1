#!/usr/bin/env python3
"""A coflow must not complete with two versions of one file. No fault.

As mapped_file_rewritten_between_batches, but the daemons are another user than the producer, with no CAP_LEASE. With --overlay they are root, and
the file is on overlayfs. With --control they are root, on ext4. It needs root."""

import mmap
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, Unprivileged, finish

with (Cluster if sys.argv[1:] else Unprivileged)(3) as c:
    if "--overlay" in sys.argv:
        for name in "luw":
            os.mkdir(f"{c.dir}/{name}")
        dirs = f"lowerdir={c.dir}/l,upperdir={c.dir}/u,workdir={c.dir}/w"
        subprocess.run(
            ["mount", "-t", "overlay", "-o", dirs, "none", c.root], check=True
        )
    c.boot()
    time.sleep(1.5)
    url = c.submit(2, {"open": True})[0]
    with open(c.root + "/spill", "w+b", 0) as spill:
        spill.truncate(2 * MIB)
        view = mmap.mmap(spill.fileno(), 0)
        if "--overlay" in sys.argv:
            # Python's map keeps a descriptor of its own, which a lease would show.
            os.dup2(
                os.open("/dev/null", os.O_RDONLY),
                next(
                    int(fd)
                    for fd in os.listdir("/proc/self/fd")
                    if int(fd) != spill.fileno()
                    and os.path.realpath("/proc/self/fd/" + fd) == spill.name
                ),
            )
    for n, version in enumerate([b"o", b"n"]):
        view[:] = version * 2 * MIB
        extent = {"path": spill.name, "offset": n * MIB, "length": MIB}
        batch = {"flows": [{"from": 0, "to": 1, "extents": [extent]}]}
        status, body = c.call(2, "PUT", url + "/batches/%d" % n, batch)
        assert n or status == 200, body
        c.outcome(2, url, 1)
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
