#!/usr/bin/env python3
"""After a sender restarts its flows resume, and a file whose writer was found during its call is sent "also after a restart of the sender".

A shuffle's data file is closed, and its index is finished but left open. The sender is up during the call, and restarts during the transfer. The coflow must
complete. The host timeout is 8 s. With --control there is no restart, and with --both the data file is open too."""

import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    time.sleep(1.5)
    data = open(
        c.file("data", os.urandom(128 * MIB)), "r+b" if "--both" in sys.argv else "rb"
    )
    index = open(c.file("index", struct.pack(">3Q", 0, 64 * MIB, 128 * MIB)), "r+b")
    shuffle = {
        "senders": [{"host": 0, "path": data.name, "index": index.name}],
        "receivers": [{"host": 1}, {"host": 2}],
    }
    url, status, body = c.submit(2, {"shuffles": [shuffle]})
    assert status == 200, body
    if "--control" not in sys.argv:
        time.sleep(0.2)
        c.kill(0)
        c.start(0)
    end = c.outcome(2, url, 30)
finish(end == "complete", "the coflow is " + end)
