#!/usr/bin/env python3
"""A late source that is rewritten after its `ready` has answered completes with the later bytes.

Promise (sources.md): "A coflow completes only with the bytes that its files had during their call". "`ready` waits for
[the digests] of late sources". "Leave each alone until a `ready` that began after its rename has answered 204".

Steps: the receiver is restarting. A late source is renamed into place, and `ready` answers 204. Its sender is killed at
once, the producer reuses the file, and both hosts start. Up to ten tries. With --wipe the sender is killed two seconds
after the answer, and loses its data disk.

Expected: the first bytes, or `source_changed`. Came: `complete`, with the later bytes.

With --control the sender is killed two seconds after the answer, and keeps its disk.
"""

import os
import shutil
import sys
import time

from rig import Cluster, finish

WAITS = "--wipe" in sys.argv or "--control" in sys.argv
with Cluster(6) as c:
    c.boot()
    reads = []
    while len(reads) < (3 if WAITS else 10) and "wrong bytes" not in reads:
        path = c.file(f"part{len(reads)}.tmp", data := os.urandom(100_000))[:-4]
        flow = {"from": 3, "to": 4, "path": path, "late": True}
        url, status, answer = c.submit(0, {"flows": [flow], "await_senders": True})
        assert status == 200, answer
        c.stop(4)
        os.rename(path + ".tmp", path)
        assert c.call(3, "POST", url + "/ready")[0] == 204
        time.sleep(2 if WAITS else 0)
        c.kill(3)
        if "--wipe" in sys.argv:
            shutil.rmtree(c.home(3) + "/data")
        c.file(os.path.basename(path), os.urandom(100_000))
        c.start(3)
        c.start(4)
        verdict = c.outcome(0, url, 30)
        reads.append(c.check(4, url, data))
        c.await_founding()
finish("wrong bytes" not in reads, f"reads gave {reads}; the last coflow is {verdict}")
