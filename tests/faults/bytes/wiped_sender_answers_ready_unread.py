#!/usr/bin/env python3
"""A sender that is back with an empty disk answers `ready` with 204 and reads nothing, so a later rewrite is sent.

Promise (api.md): `ready` "answers 204 once the keepers have their sums". sources.md: "Leave each alone until a `ready` that
began after its rename has answered 204". Its only exception is now a sender that "had missed the submission". P5: a host
with an empty disk costs time, never a right answer.

Steps: a late source is submitted with `await_senders`, so its sender has not missed it. The sender restarts with an empty
data disk, while the steward is paused until half a second after that. The file is renamed into place, `ready` answers
204, and the producer reuses the name.

Expected: the first bytes, or `source_changed`. Came: `complete`, with the later bytes.

With --control the sender keeps its disk.
"""

import os
import shutil
import signal
import sys
import threading

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot()
    reads = []
    while len(reads) < 3 and "wrong bytes" not in reads:
        path = c.file(f"part{len(reads)}.tmp", data := os.urandom(100_000))[:-4]
        flow = {"from": 3, "to": 4, "path": path, "late": True}
        url, status, answer = c.submit(0, {"flows": [flow], "await_senders": True})
        assert status == 200, answer
        c.kill(3)
        if "--control" not in sys.argv:
            shutil.rmtree(c.home(3) + "/data")
        c.daemons[0].send_signal(signal.SIGSTOP)
        c.start(3)
        wake = threading.Timer(0.5, c.daemons[0].send_signal, [signal.SIGCONT])
        wake.start()
        os.rename(path + ".tmp", path)
        while c.call(3, "POST", url + "/ready")[0] != 204:
            pass
        os.rename(c.file("next", os.urandom(100_000)), path)
        wake.join()
        verdict = c.outcome(0, url, 30)
        reads.append(c.check(4, url, data))
        c.await_founding()
finish("wrong bytes" not in reads, f"reads gave {reads}; the last coflow is {verdict}")
