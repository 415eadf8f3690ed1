#!/usr/bin/env python3
# Expected to fail
# Shows by chance
"""`ready` answers 204 for a late source that is open for writing, with no sum, so a later rewrite is sent. No fault.

Promise (api.md): `ready` "has this sender read the late sources that are in place, and answers 204 once the keepers have
their sums". sources.md: "Leave each alone until a `ready` that began after its rename has answered 204".

Steps: a whole file is renamed into place, and its producer still has it open. `ready` is called, and once it has given
204 the producer writes its next output there, and closes it. If `ready` waits or refuses, the producer closes it first.

Expected: the first bytes, or `source_changed`. Came: `complete`, with the later bytes.

With --control the file is closed during `ready`.
"""

import os
import sys

from pool import until
from rig import Cluster, finish

with Cluster(3) as c:
    c.boot()
    path = c.file("part.tmp", data := os.urandom(100_000))[:-4]
    flow = {"from": 1, "to": 2, "path": path, "late": True}
    url = c.submit(0, {"flows": [flow], "await_senders": True})[0]
    writer = open(path + ".tmp", "rb" if "--control" in sys.argv else "r+b")
    os.rename(path + ".tmp", path)
    ready = lambda: c.call(1, "POST", url + "/ready", timeout=20)[0] == 204
    if not ready():
        writer.close()
        assert until(ready, 60)
    c.file("part", os.urandom(1000))
    writer.close()
    end, read = c.outcome(0, url, 20), c.check(2, url, data)
finish(
    read in ("ok", "source_changed"), f"the coflow is {end}, and a read gives {read}"
)
