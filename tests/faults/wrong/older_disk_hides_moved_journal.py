#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: "A lone host that starts on a directory whose `segment-*` files were taken away ... Calls on those answer `unavailable`".

No fault. A lone host has disks a and c, and c is removed. With a coflow open it moves from a to b, where that completes. It is then
started on a and c before the files are moved back. The coflow must not be reported failed. `--control` empties c first.
"""

import json
import os
import re
import shutil
import sys
import time

from rig import Cluster, finish

CONTROL = "--control" in sys.argv


def listing(text, *names):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
    return re.sub(r"(?m)^dir = .*", "dir = " + json.dumps(names), text)


with Cluster(1) as c:
    c.boot(lambda host, text: listing(text, "a", "c"))
    c.stop(0), c.move("c", "a"), c.start_on("a")
    url, source = c.submit(0, {"open": True})[0], c.file("s", os.urandom(100_000))
    c.call(
        0, "PUT", url + "/batches/0", {"flows": [{"from": 0, "to": 0, "path": source}]}
    )
    time.sleep(1)
    c.stop(0), c.move("a", "b"), c.start_on("b")
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(source)
    c.stop(0)
    if CONTROL:
        shutil.rmtree(c.home(0) + "/c")
    c.start_on("a", "c"), time.sleep(3)
    early = c.outcome(0, url, 1)
    if "--twice" in sys.argv:
        c.stop(0), c.start_on("a", "c")
    c.stop(0), c.move("b", "a"), c.start_on("a", "c")
    late = c.outcome(0, url, 20)
finish(
    early in ("unavailable", "complete") and late == "complete",
    f"the coflow was complete, is {early} before the move, and {late} after it",
)
