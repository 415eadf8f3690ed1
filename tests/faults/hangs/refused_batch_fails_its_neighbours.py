#!/usr/bin/env python3
"""A batch that a host refuses for its quota takes along the small batches that are added at the same time.

Promise (batches.md, "What fails"): "A host refuses a batch, for room, a quota or a drain" fails "That batch".

Steps: a tenant has 20 MB on each host. In a new independent coflow, five tasks add a batch for host 1 at once: one
declares 30 MiB, and four have 5 bytes. Twenty rounds. No fault.

Expected: only the large batch fails.
Came: batches of 5 bytes fail for good with the large one's `over_quota`.

With --control the large batch is added first, and the others after its answer.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish
from streams import Stream

TOKEN = "the-token-of-the-team"
TENANT = f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\nmax_bytes = 20000000\n'

with Cluster(3) as c:
    c.boot(lambda _, text: text + TENANT)
    small, large = c.file("small", b"small"), c.file("large", os.urandom(30 * MIB))
    batch = {"flows": [{"from": 0, "to": 1, "path": large, "bytes": 30 * MIB}]}
    fates = []
    for _ in range(20):
        s = Stream(c, token=TOKEN)
        with ThreadPoolExecutor(1 if "--control" in sys.argv else 5) as pool:
            pool.submit(s.call, "PUT", "/batches/0", batch)
            for number in range(1, 5):
                pool.submit(s.add, number, [(0, 1, small)])
        assert s.fate(0) == "over_quota"
        fates += [s.fate(number) for number in range(1, 5)]
        s.call("DELETE")
failed = [it for it in fates if it != "saved"]
finish(
    not failed,
    f"{len(failed)} of {len(fates)} batches of 5 bytes failed {set(failed) or ''}",
)
