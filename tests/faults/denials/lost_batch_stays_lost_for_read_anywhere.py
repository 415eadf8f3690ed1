#!/usr/bin/env python3
"""A read with `anywhere` gives `data_lost` for a lost batch's flow long after its source is back.

Promise (batches.md), of a `lost` batch: "That flow's reads give the `cause` until its copy or source is back".

Steps: a saved batch's source is deleted, and its receiver loses its disk, so the batch is lost. The source is put back.
Ten seconds later another host reads the flow with `anywhere`.

Expected: the bytes.
Came: `data_lost`.

With --control the read goes to the receiver, and waits for the repair.
"""

import os
import shutil
import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot()
    data = os.urandom(100_000)
    s, path = Stream(c), c.file("a", data)
    s.add(0, [(1, 2, path)])
    assert s.fate(0) == "saved"
    os.unlink(path)
    c.kill(2)
    shutil.rmtree(c.home(2) + "/data")
    c.start(2)
    assert s.fate(0, 1) == "lost"
    time.sleep(6)
    c.file("a", data)
    time.sleep(10)
    body = s.call(
        "GET", "/flows/0/0?anywhere=true", host=2 if "--control" in sys.argv else 3
    )
finish(
    body == data,
    f"10 s after its source was back, the flow gave {'its bytes' if body == data else body}",
)
