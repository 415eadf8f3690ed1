#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error", and "a file that was written after its submission is not sent while it has a writer". No fault.

1,500 finished, closed files are submitted as `late`. As soon as that is answered, a second run of the job rewrites half of the last in place, and ends a second later.
The coflow must fail, or have the old or the new bytes. It is tried five times. With --control the sources are not `late`."""

import sys
import time

from rig import Cluster, finish

COUNT, HALF, found = 1500, 4096, []
with Cluster(4) as c:
    c.boot()
    paths = [c.file("map-%d" % n, b"o" * 2 * HALF) for n in range(COUNT)]
    flows = [
        {"from": 0, "to": 1, "path": path, "late": "--control" not in sys.argv}
        for path in paths
    ]
    time.sleep(1.5)
    for _ in range(5):
        c.file("map-%d" % (COUNT - 1), b"o" * 2 * HALF)
        time.sleep(0.2)
        url, status, body = c.submit(2, {"flows": flows})
        assert status == 200, body
        with open(paths[-1], "r+b", buffering=0) as writer:
            writer.write(b"n" * HALF)
            time.sleep(1)
            writer.write(b"n" * HALF)
        end = c.outcome(2, url, 20)
        if end == "complete":
            data = c.call(1, "GET", "%s/flows/0/%d" % (url, COUNT - 1))[1]
            end = {b"o" * 2 * HALF: "old", b"n" * 2 * HALF: "new"}.get(data, "mixed")
        found.append(end)
        c.call(2, "DELETE", url)
finish(
    set(found) <= {"old", "new", "source_changed"},
    "the rewritten file's flow is %s" % found,
)
