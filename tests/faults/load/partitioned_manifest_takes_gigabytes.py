#!/usr/bin/env python3
# Needs a quiet machine
"""One manifest with `partitions` and too many flows takes gigabytes before it is refused.

Promise (docs/limits.md, docs/operating.md): a coflow of over 4,000,000 flows gets `too_large`, parsed
bodies take 256 MiB, and a daemon needs 1 GiB, or 1.25 GiB at several limits at once.

Steps: submit 150 shuffles of 2,000 senders and 2,000 receivers, each with `partitions`. The body is 16 MB.

Expected: `too_large`, with the daemon under 1.25 GiB.
Came: `too_large`, after the daemon has grown to 2.4 GiB. Under a memory limit it is killed.

--control sends the same manifest without `partitions`.
"""

from rig import Cluster, finish
from rigs.stress import CONTROL, deaths, mib

with Cluster(1) as c:
    c.boot()
    shuffle = {
        "senders": [{"host": 0, "path": "/d", "index": "/i"}] * 2000,
        "receivers": [{"host": 0}] * 2000,
    }
    if not CONTROL:
        shuffle["partitions"] = list(range(2001))
    _, status, answer = c.submit(0, {"shuffles": [shuffle] * 150}, timeout=100)
    if deaths(c):
        finish(False, deaths(c)[0])
    peak = mib(c, 0, "VmHWM")
    finish(
        peak < 1280,
        f"the answer was {status} {answer.get('message')!r}, and the daemon's peak {peak} MiB",
    )
