#!/usr/bin/env python3
# Needs a quiet machine
"""Small reroutes of a wide coflow stop its steward's host for tens of seconds.

Promise (the brief): "Every admitted coflow makes progress within a bounded wait". docs/guarantees.md puts that
under a second. docs/limits.md allows 1,000 reroutes of a coflow.

Steps: an open coflow on host 0 has 40,000 listed flows. 400 clients each reroute one flow, at once. Meanwhile
another client runs stages of one 100-byte flow from host 0 to host 3.

Expected: each small stage ends within seconds, and the reroutes are taken, or refused as `overloaded`.
Came: host 0 answers nothing for 30 to 60 s, and a small stage may fail with `host_lost`. All reroutes give `unavailable`.

--control makes the same 400 moves in one reroute.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish
from rigs.stress import CONTROL

with Cluster(4) as c, ThreadPoolExecutor(400) as pool:
    c.boot()
    path = c.file("block", os.urandom(100))
    url = c.submit(0, {"open": True})[0]
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 0, "to": 1, "path": path}] * 40_000},
        )[0]
        == 200
    )
    time.sleep(5)
    moves = [{"from": 1, "to": 2, "flow": n} for n in range(400)]
    calls = [
        pool.submit(
            c.call, 0, "PUT", f"{url}/reroutes/{n}", {"receivers": some}, timeout=200
        )
        for n, some in enumerate([moves] if CONTROL else [[it] for it in moves])
    ]
    worst, ends = 0, Counter()
    while not ends or not all(call.done() for call in calls):
        began = time.time()
        small, status, answer = c.submit(
            3, {"flows": [{"from": 0, "to": 3, "path": path}]}
        )
        ends[c.outcome(3, small, 100) if status == 200 else answer["code"]] += 1
        worst = max(worst, time.time() - began)
    answers = Counter(call.result()[1].get("code", "ok") for call in calls)
    finish(
        worst < 10,
        f"small stages took up to {worst:.1f} s: {dict(ends)}. The reroutes gave {dict(answers)}",
    )
