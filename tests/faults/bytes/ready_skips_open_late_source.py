#!/usr/bin/env python3
"""`ready` must not answer 204 for a late source that is open for writing, and so has no sum. No fault.

Promise (sources.md): "Leave each alone until a `ready` that began after its rename has answered 204".

Steps: a file is renamed into place, and its producer has yet to flush and close it. `ready` is called meanwhile. Once
the file is closed and `ready` has given 204, the producer writes its next output there.

Expected: no 204 before the close, and then all of the first bytes, or `source_changed`.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from pool import until
from rig import Cluster, finish

with Cluster(3) as c, ThreadPoolExecutor() as threads:
    c.boot()
    data = os.urandom(100_000)
    path = c.file("part.tmp", data[:-100])[:-4]
    flow = {"from": 1, "to": 2, "path": path, "late": True}
    url, status, answer = c.submit(0, {"flows": [flow], "await_senders": True})
    assert status == 200, answer

    def is_ready(timeout=20):
        return c.call(1, "POST", url + "/ready", timeout=timeout)[0] == 204

    assert until(is_ready, 60), "a source that is not in place holds up `ready`"
    with open(path + ".tmp", "ab") as writer:
        os.rename(path + ".tmp", path)
        waiting = threads.submit(until, is_ready, 60)
        was_early = is_ready(2) or waiting.done()
        writer.write(data[-100:])
    assert waiting.result()
    c.file("part", os.urandom(1000))
    end, read = c.outcome(0, url, 30), c.check(2, url, data)
finish(
    not was_early and read in ("ok", "source_changed"),
    f"204 beside the writer: {was_early}. The coflow is {end}, and a read gives {read}",
)
