#!/usr/bin/env python3
"""One tenant may hold 82% of a disk, also if its receiver first hears from a second steward.

While host 3 is down, tenant b submits 104 stages of 1 MB for its disk of 100 MB, with declared
sizes. Their steward restarts, and then host 3 does. Tenant a sends 2 MB there, which is within its
own part of a sixteenth. With --control the steward does not restart.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, code, with_tenants

DISK, STAGES, BYTES = 100_000_000, 104, 1_000_000


def edit(host, text):
    text = text.replace("[storage]", f"[storage]\nmax_bytes = {DISK}")
    return with_tenants(host, text)


def submit(cluster, path, token):
    flow = {"from": 0, "to": 3, "path": path, "bytes": os.path.getsize(path)}
    return cluster.submit(0, {"flows": [flow]}, issued=True, token=token)


with Cluster(4) as cluster:
    cluster.boot(edit)
    room = cluster.call(3, "GET", "/v1/host")[1]["free_bytes"]
    path = cluster.file("b", os.urandom(BYTES))
    cluster.kill(3)
    with ThreadPoolExecutor(8) as callers:
        answers = list(callers.map(lambda _: submit(cluster, path, B), range(STAGES)))
    if not CONTROL:
        cluster.kill(0)
        cluster.start(0)
    for url, *_ in answers:
        cluster.call(0, "GET", url, token=B)
    cluster.start(3)
    admitted = [url for url, status, _ in answers if status == 200]
    outcomes = [cluster.outcome(0, url, 30, token=B) for url in admitted]
    held = outcomes.count("complete") * BYTES
    time.sleep(1)

    url, *answer = submit(cluster, cluster.file("a", os.urandom(2 * BYTES)), A)
    outcome = cluster.outcome(0, url, 30, token=A) if answer[0] == 200 else code(answer)
    finish(
        held <= 0.85 * room and outcome == "complete",
        f"one tenant holds {held / room:.0%} of the disk, and the other's 2 MB gave {outcome}",
    )
