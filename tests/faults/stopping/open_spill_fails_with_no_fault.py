#!/usr/bin/env python3
"""Only other bytes fail a coflow, and "batches can come from a file that grows". No fault.

A producer keeps its spill file open, submits 1,000 finished extents of 512 KiB with their lengths, and goes on appending. No byte that was named ever changes.
The coflow must complete. The host timeout is 6 s. With --control it appends nothing. With --tmpfs it appends nothing, and the file is in memory.
With --slow another host takes the call, and the sender gets no CPU for its first 0.25 s, as on a busy machine."""

import os
import signal
import sys
import tempfile
import threading
import time

from rig import MIB, Cluster, finish

COUNT, SIZE, SLOW = 1000, MIB // 2, "--slow" in sys.argv
APPENDS = not {"--control", "--tmpfs"} & set(sys.argv)
if "--tmpfs" in sys.argv:
    tempfile.tempdir = "/dev/shm"
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    spill, done = open(c.root + "/spill", "wb", buffering=0), threading.Event()
    spill.truncate(COUNT * SIZE)
    time.sleep(1.5)

    def append():
        while APPENDS and not done.wait(0.02):
            spill.write(b"record\n")

    spill.seek(0, os.SEEK_END)
    threading.Thread(target=append, daemon=True).start()
    flows = [
        {
            "from": 0,
            "to": 1 + n % 2,
            "extents": [{"path": spill.name, "offset": n * SIZE, "length": SIZE}],
        }
        for n in range(COUNT)
    ]
    if SLOW:
        c.daemons[0].send_signal(signal.SIGSTOP)
        threading.Timer(0.25, c.daemons[0].send_signal, [signal.SIGCONT]).start()
    url, status, body = c.submit_until_bound(2 if SLOW else 0, {"flows": flows})
    if status == 200:
        body = c.call(0, "GET", url + "?wait_ms=50000")[1]
    done.set()
finish(
    body.get("state") == "complete",
    "the coflow is %s %s" % (body.get("state", body), body.get("failure", "")),
)
