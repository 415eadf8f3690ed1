#!/usr/bin/env python3
"""By docs/sources.md, bytes outside the extents may change at any time, as in a spill file that is appended to. A pause may cost only time.

The daemons are another user than the producer, with no CAP_LEASE. The producer adds a finished extent, and goes on appending. The sender is
paused for 3 s from before the call. Its coflow must complete, with or without `await_senders`. With --control there is no fault.
It needs root."""

import os
import signal
import sys
import threading
import time

from rig import MIB, Unprivileged, finish

DATA, PAUSES = os.urandom(32 * MIB), not sys.argv[1:]


def append():
    with open(path, "ab", 0) as spill:
        while not done.wait(0.001):
            spill.write(b"x" * 100)


with Unprivileged(3) as c:
    c.boot()
    time.sleep(1.5)
    path, done = c.file("spill", DATA), threading.Event()
    threading.Thread(target=append, daemon=True).start()
    extent = {"path": path, "offset": 0, "length": len(DATA)}
    batch = {"flows": [{"from": 0, "to": 1, "extents": [extent]}]}
    ends = []
    for awaits in True, False:
        url = c.submit(2, {"open": True, "await_senders": awaits})[0]
        if PAUSES:
            c.daemons[0].send_signal(signal.SIGSTOP)
            threading.Timer(3, c.daemons[0].send_signal, [signal.SIGCONT]).start()
        c.call(2, "PUT", url + "/batches/0", batch)
        c.call(2, "POST", url + "/seal")
        ends.append((c.outcome(2, url, 20), c.check(1, url, DATA)))
    done.set()
finish(ends == [("complete", "ok")] * 2, f"the coflows and their reads give {ends}")
