#!/usr/bin/env python3
# Needs a quiet machine
"""`drain --move` of a host with 50,000 live coflows stalls the other hosts, and passes the control budget.

Promise (the brief): with 50,000 live coflow IDs "control bytes must stay under 1% of link capacity", and "every
admitted coflow makes progress within a bounded wait".

Steps: host 3 of four receives 50,000 coflows of one 100-byte flow. All complete. It is drained with `move`.
A client runs small stages among the other three. There is no fault. The links have 1 Gbps.

Expected: each small stage completes within 5 s, and control bytes stay under 1% of host 0's link.
Came: small stages take about 10 s, and control bytes 2% or more.

--control drains without `move`.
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
        manifest = {"flows": [{"from": n % 3, "to": 3, "path": path}]}
        return n % 4, "PUT", f"/v1/coflows/{new_id()}?wait_ms=60000", manifest

    def control_bytes():
        return c.call(0, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"]

    codes = flood(c, map(submission, range(50_000)), 128)
    assert codes["complete"] > 49_000, codes
    time.sleep(3)
    start, before, worst, ends = time.time(), control_bytes(), 0, Counter()
    assert (
        c.call(3, "PUT", "/v1/host/drain" + ("" if CONTROL else "?move=true"))[0] == 204
    )
    small = {"flows": [{"from": n, "to": (n + 1) % 3, "path": path} for n in range(3)]}
    while (began := time.time()) < start + 50:
        answer = c.call(0, "PUT", f"/v1/coflows/{new_id()}?wait_ms=40000", small)[1]
        ends[(answer.get("failure") or answer).get("code") or answer["state"]] += 1
        worst = max(worst, time.time() - began)
        time.sleep(0.3)
    share = (control_bytes() - before) / (time.time() - start) / 125e6
    finish(
        worst < 5 and share < 0.01,
        f"small stages took up to {worst:.1f} s: {dict(ends)}. Control bytes took {share:.2%} of the link. "
        f"Host 3's peak was {mib(c, 3, 'VmHWM')} MiB",
    )
