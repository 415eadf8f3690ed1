#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/storage.md: when one of several disks hangs, "A read that has waited 10 s starts a refetch".

A reducer reads its 200 flows of 4 kB in one call, and the disk that has them hangs. The sources are intact, and the other disk works.
The read must end within 40 s. With `--control` the coflow has 2 flows. `--long` waits for the end. Needs root, FUSE and a loop device.
"""

import glob
import os
import struct
import sys
import time

from device import Device, run
from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def two_disks(host, text):
    dirs = 'dir = ["data", "%s/d"]' % bad.point
    return text.replace('dir = "data"', dirs) if host == 1 else text


run("ip", "link", "set", "lo", "up")
FLOWS, SIZE = 2 if "--control" in sys.argv else 200, 4000
LIMIT = 40
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB, concurrent=True)
    try:
        # The second disk is added later, so that the flows are all on the first.
        c.boot(lambda host, text: two_disks(host, text).replace('["data", ', "["))
        parts = [os.urandom(SIZE) for _ in range(FLOWS)]
        flows = [
            {"from": 0, "to": 1, "path": c.file(str(n), part)}
            for n, part in enumerate(parts)
        ]
        url = c.submit(0, {"flows": flows})[0]
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(1)
        c.kill(1)
        config = c.home(1) + "/tagflow.toml"
        text = open(config).read().replace("dir = [", 'dir = ["data", ')
        open(config, "w").write(text)
        os.makedirs(c.home(1) + "/data", exist_ok=True)
        c.start(1)
        assert c.call(1, "GET", url + "/flows/0/0")[1] == parts[0]
        files = glob.glob(bad.point + "/d/segment-[0-9]*")
        time.sleep(3)
        for path in files:
            os.posix_fadvise(
                file := os.open(path, os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED
            )
            os.close(file)
        bad.answers.clear()
        start = time.time()
        request = {"flows": [{"index": 0, "count": FLOWS}]}
        timeout = 400 if "--long" in sys.argv else LIMIT
        got = c.call(1, "POST", url + "/read", request, timeout=timeout)[1]
        took = time.time() - start
        assert took > 5, "the read did not reach the disk"
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
want = b"".join(struct.pack(">IIQ", 0, n, SIZE) + part for n, part in enumerate(parts))
finish(
    got == want and took < LIMIT,
    "with %d flows on the hung disk, after %.0f s the read has %s"
    % (FLOWS, took, "all its bytes" if got == want else str(got)[:200]),
)
