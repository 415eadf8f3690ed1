#!/usr/bin/env python3
"""A saved batch is called `lost`, with `data_lost`, while its former receiver restarts, if the new one has also given up a flow of it.

Promise (batches.md): if the old receiver is silent and "the sources have gone too, reads give `host_lost`, and the
batches are lost after the host timeout". The page tells the owner of a lost batch to withdraw it.

Steps: a saved independent batch has a flow on host 1 and one on host 2, and its source is deleted. Host 1 is down for
about 10 s. Meanwhile one reroute moves receiver 1 to host 2, and receiver 2 to host 3. The host timeout is 60 s.

Expected: the batch stays `saved`.
Came: `lost`, although the flow then arrives.

With --control the reroute moves only receiver 1.
"""

import os
import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot()
    s, path = Stream(c), c.file("a", b"hello")
    s.add(0, [(0, 1, path), (0, 2, path)])
    assert s.fate(0) == "saved"
    os.unlink(path)
    c.kill(1)
    moves = [{"from": 1, "to": 2}] + [{"from": 2, "to": 3}] * (
        "--control" not in sys.argv
    )
    s.call("PUT", "/reroutes/0", {"receivers": moves})
    time.sleep(10)
    c.start(1)
    time.sleep(6)
    s.follow()
    got = c.check(2, s.url, b"hello")
finish(
    s.states[0] == ["saved"] and got == "ok",
    f"the batch's states were {s.states[0]}, and its flow then gave {got}",
)
