#!/usr/bin/env python3
"""A read with `anywhere` stops for good, now and then, if its flows do not all fit on the reading host.

Promise (copies.md, Reading anywhere): "If they do not all fit, those that have been read make way. ... With too little
for one flow, it gives `unavailable` after 10 s."

Steps, with no fault: each of 12 tenants has a quota of 6 MB on host 3, and a complete coflow with flows of 4.2 MB on
hosts 1 and 2. Each reads its own flows in order on host 3, one call at a time, for up to 40 s.

Expected: every read ends, with the bytes or with an error. Came: some give no further byte for 30 s.
With --control the quota has room for all the flows.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead

from rig import Cluster, finish

TENANTS, FLOWS, SIZE, STALL = 12, 2, 4_200_000, 30
quota = 60_000_000 if "--control" in sys.argv else 6_000_000
with Cluster(4) as c:
    tokens = [f"a-token-of-the-tenant-{n}" for n in range(TENANTS)]
    entry = '\n[[tenants]]\nname = "t%d"\ntoken = "%s"\nroots = ["%s"]\n%s'
    c.boot(
        lambda host, text: (
            text
            + "".join(
                entry % (n, it, c.root, f"max_bytes = {quota}\n" * (host == 3))
                for n, it in enumerate(tokens)
            )
        )
    )
    path, stalls, reads, end = c.file("a", os.urandom(SIZE)), [], [], time.time() + 40

    def client(token):
        flows = [{"from": 0, "to": 1 + n % 2, "path": path} for n in range(FLOWS)]
        url = c.submit(0, {"flows": flows}, token=token)[0]
        assert c.outcome(0, url, 30, token=token) == "complete"
        ask = {"flows": [{"index": 0, "count": FLOWS}], "anywhere": True}
        while time.time() < end and not stalls:
            got = 0
            try:
                answer = c.request(
                    3, "POST", url + "/read", ask, token=token, timeout=STALL
                )
                while piece := answer.read1(1 << 20):
                    got += len(piece)
            except TimeoutError:
                stalls.append(got)
            except IncompleteRead:
                pass
            reads.append(got)

    list(ThreadPoolExecutor(TENANTS).map(client, tokens))
    finish(
        not stalls,
        f"{len(stalls)} of {len(reads)} reads gave nothing for {STALL} s, after these bytes: {stalls}",
    )
