#!/usr/bin/env python3
# Mechanism: fault switches
""" "a wait or a read renews [the lease] for as long as it lasts. A lease can run long but never short: it starts
afresh after ... a lack of quorum."

A complete coflow has a lease of 5 s, and its owner is reading it, slowly and without a pause. The disks of three keepers
that hold none of its bytes stall for 12 s (`faults/slow`), while other coflows come and go. The reader's renewal reaches the
steward, and waits there for a write. No other is sent while it waits, and the keepers still answer probes, so the steward
lets the lease lapse. When the disks recover, the bytes are deleted under the reader.

With --control the same three hosts are paused for as long instead."""

import os
import signal
import sys
import threading
import time

from rig import BINARY, MIB, Cluster, finish

STALL_S, SLOW = 12, (3, 4, 5)
with Cluster(6) as c:
    switched = c.file(
        "../switched",
        ('#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY).encode(),
    )
    os.chmod(switched, 0o755)
    c.boot(executable=switched)
    data = os.urandom(40 * MIB)
    url, _, _ = c.submit(
        0,
        {"flows": [{"from": 1, "to": 2, "path": c.file("a", data)}], "lease_ms": 5000},
    )
    assert c.outcome(0, url, 30) == "complete"
    got = bytearray()

    def read():
        answer = c.request(2, "GET", url + "/flows/0/0")
        try:
            while part := answer.read(MIB // 8):
                got.extend(part)
                time.sleep(0.07)
        except Exception:  # noqa: S110
            pass

    def stall(on):
        for host in SLOW:
            if "--control" in sys.argv:
                c.daemons[host].send_signal(signal.SIGSTOP if on else signal.SIGCONT)
            elif on:
                os.makedirs(c.home(host) + "/data/faults", exist_ok=True)
                os.rename(c.file("slow", b"1"), c.home(host) + "/data/faults/slow")
            else:
                os.remove(c.home(host) + "/data/faults/slow")

    reader = threading.Thread(target=read)
    reader.start()
    time.sleep(2)
    stall(True)
    c.submit(1, {"open": True}, timeout=0.5)
    time.sleep(STALL_S)
    stall(False)
    reader.join()
    status = c.call(2, "GET", url)[1]
finish(
    got == data and not status["released"],
    "a reader that never paused got %d of %d bytes, and the coflow is %s"
    % (len(got), len(data), "released" if status["released"] else "still held"),
)
