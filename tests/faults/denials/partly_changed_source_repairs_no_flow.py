#!/usr/bin/env python3
"""docs/sources.md: a source that has changed only in what goes to other receivers still repairs a flow.

Two independent coflows each send the halves of one file to hosts 1 and 2, and save that batch. One stays open, and the other
is cancelled. Host 2's half of the file is rewritten, the sender restarts, and both receivers return with empty disks.

Host 1 must serve its flows, and host 2 must give `data_lost`. With --control the file stays as it was.
"""

import os
import shutil
import struct
import time

from pool import Pool, until
from rig import finish
from rigs.copies import CONTROL, read
from streams import Stream

with Pool(9) as c:
    c.boot()
    streams, halves = [Stream(c), Stream(c)], [os.urandom(50_000) for _ in range(2)]
    sender = {
        "host": 3,
        "path": c.file("a", b"".join(halves)),
        "index": c.file("index", struct.pack(">3Q", 0, 50_000, 100_000)),
    }
    shuffle = {"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}
    for s in streams:
        s.call("PUT", "/batches/0", {"shuffles": [shuffle]})
        assert s.fate(0) == "saved"
    streams[1].call("POST", "/cancel")
    time.sleep(0.5)  # Nothing shows when the sender has heard of the saving.
    c.stop(3)
    if not CONTROL:
        c.file("a", halves[0] + os.urandom(50_000))
    c.start(3)
    for host in 1, 2:
        c.kill(host)
        shutil.rmtree(c.home(host) + "/data")
    c.start(1), c.start(2)

    def reads():
        return [read(c, 1 + at, s.url, at, halves) for s in streams for at in (0, 1)]

    good = until(lambda: reads() == ["ok", "ok" if CONTROL else "data_lost"] * 2, 20)
    finish(good, f"the open coflow's flows and the failed one's give {reads()}")
