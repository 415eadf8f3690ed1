#!/usr/bin/env python3
"""A failed coflow's saved flow is `data_lost` though its own bytes are unchanged in its source.

Promise (sources.md, B16): a source that has changed only in what goes to other receivers still repairs a flow.
batches.md: a failed coflow's saved batch "is fetched again from its sources, and gives `data_lost` if those are gone too".

A batch sends the halves of one file to hosts 1 and 2, and is saved. The coflow is cancelled. Host 2's half of the file is
rewritten, and host 1 returns with an empty disk.

Expected: host 1 serves its flow. Came: `data_lost`. With --control the coflow is sealed instead.
"""

import os
import shutil
import struct

from pool import Pool, until
from rig import finish
from rigs.copies import CONTROL
from streams import Stream

with Pool(6) as c:
    c.boot()
    s, data = Stream(c), os.urandom(50_000)
    sender = {
        "host": 0,
        "path": c.file("a", data + os.urandom(50_000)),
        "index": c.file("index", struct.pack(">3Q", 0, 50_000, 100_000)),
    }
    shuffle = {"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}
    s.call("PUT", "/batches/0", {"shuffles": [shuffle]})
    assert s.fate(0) == "saved"
    s.call("POST", "/seal?wait_ms=9000" if CONTROL else "/cancel")
    c.file("a", data + os.urandom(50_000))
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    good = until(lambda: c.check(1, s.url, data) == "ok", 20)
    finish(good, f"the read gives {c.check(1, s.url, data)}")
