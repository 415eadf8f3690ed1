#!/usr/bin/env python3
"""The time until an independent batch is `saved` doubles with each batch that names one file twice, if the file grew between.

Promise (batches.md): a batch is `saved` when every flow is synced, in a coflow that may stay "open for hours".
P4: "progress within a bounded wait". sources.md: "Bytes outside the extents may change at any time, as in a spill file
that is appended to."

Steps: each batch sends the head of a new spill file at once, and the rest as a late source, whose index is renamed into
place after an append. Seven such batches, one after another. No fault.

Expected: each is saved within a few seconds of its rename.
Came: 1, 2, 4, 8, 16, 32 s and so on. The code stops doubling at 12 days.

With --control the file is written whole at first.
"""

import os
import struct
import sys
import time

from rig import Cluster, finish
from streams import Stream

CONTROL = "--control" in sys.argv

with Cluster(4) as c:
    c.boot()
    s, waits = Stream(c), []
    while len(waits) < 7 and max(waits, default=0) < 25:
        number = len(waits)
        path = c.file(f"spill{number}", b"headbody" if CONTROL else b"head")
        head = {
            "from": 1,
            "to": 2,
            "extents": [{"path": path, "offset": 0, "length": 4}],
        }
        rest = {"host": 1, "path": path, "index": path + ".index", "late": True}
        shuffle = {"senders": [rest], "receivers": [{"host": 3}]}
        s.call("PUT", f"/batches/{number}", {"flows": [head], "shuffles": [shuffle]})
        time.sleep(0.5)
        if not CONTROL:
            with open(path, "ab") as spill:
                spill.write(b"body")
        os.rename(c.file("t", struct.pack(">2Q", 4, 8)), rest["index"])
        began = time.time()
        assert s.fate(number) in ("saved", "no event")
        waits.append(round(time.time() - began, 1))
finish(max(waits) < 25, f"the batches waited {waits} s (a wait is cut at 30 s)")
