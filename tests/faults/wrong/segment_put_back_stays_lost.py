#!/usr/bin/env python3
# Mechanism: the store's files
""" "a segment that is put back in time is read again".

A receiver starts while its segment is elsewhere, and the log names it. The operator puts it back, whole, before anything
has replaced it. The flow, whose source has been cleaned up, must be readable again. `--control` takes the segment away
after the start, and not before.
"""

import glob
import os
import sys
import time

from rig import Cluster, finish

DATA = os.urandom(300_000)
with Cluster(4) as c:
    c.boot()
    source = c.file("a", DATA)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": source}]})
    assert c.outcome(0, url, 20) == "complete"
    os.remove(source)
    time.sleep(2)
    c.kill(1)
    if "--control" in sys.argv:
        c.start(1)
    segments = glob.glob(c.home(1) + "/data/segment-*")
    for path in segments:
        os.rename(path, path + ".away")
    if 1 not in c.daemons:
        c.start(1)
    assert c.call(1, "GET", url + "/flows/0/0")[1]["code"] == "data_lost"
    for path in segments:
        os.rename(path + ".away", path)
    end = time.time() + 20
    while (
        got := c.call(1, "GET", url + "/flows/0/0")[1]
    ) != DATA and time.time() < end:
        time.sleep(1)
finish(
    got == DATA,
    "with its segment back, a read gets %s"
    % ("its bytes" if got == DATA else got["code"] + " for 20 s"),
)
