#!/usr/bin/env python3
# Needs a quiet machine
"""With 50,000 live coflows of two copies, one host's death stops the whole cluster for about a minute.

Promise (the brief): with 50,000 live coflow IDs "every admitted coflow makes progress within a bounded wait".
docs/guarantees.md: calls and verdicts go on with one keeper of four down.

Steps: host 3 of four receives 50,000 coflows of one 100-byte flow, each with `copies: 2`. All complete.
Host 3 is killed. A client then runs small stages among the other three. It takes about three minutes.

Expected: each small stage completes within seconds.
Came: once the repairs begin, submissions give `unavailable` after 20 s and blame the keepers.

--control has one copy of each.
"""

import os
import time
from collections import Counter

from rig import Cluster, finish, new_id
from rigs.stress import CONTROL, flood, mib

with Cluster(4) as c:
    c.boot()
    path = c.file("block", os.urandom(100))

    def submission(n):
        manifest = {
            "flows": [{"from": n % 3, "to": 3, "path": path}],
            "copies": 1 if CONTROL else 2,
        }
        return n % 4, "PUT", f"/v1/coflows/{new_id()}?wait_ms=60000", manifest

    codes = flood(c, map(submission, range(50_000)), 128)
    assert codes["complete"] > 49_000, codes
    time.sleep(3)
    c.kill(3)
    print("host 3 is killed", flush=True)
    end, worst, ends = time.time() + 45, 0, Counter()
    small = {"flows": [{"from": n, "to": (n + 1) % 3, "path": path} for n in range(3)]}
    while (began := time.time()) < end:
        answer = c.call(0, "PUT", f"/v1/coflows/{new_id()}?wait_ms=40000", small)[1]
        ends[(answer.get("failure") or answer).get("code") or answer["state"]] += 1
        worst = max(worst, time.time() - began)
        time.sleep(0.3)
    peak = max(mib(c, host, "VmHWM") for host in range(3))
    finish(
        worst < 10,
        f"small stages took up to {worst:.1f} s: {dict(ends)}. A daemon's peak was {peak} MiB",
    )
