#!/usr/bin/env python3
"""Sources that wait for saved flows must not hold up one whose flow is saved, whichever tenant has it.

A host allows its sources 100 calls. Tenant b has 4,000 late ones that name flows which are not saved, and each
keeps its call for 5 s. Each tenant then sends on five kept bytes. With --control b's sources name late files.
"""

import time

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, with_tenants

# In order of arrival, a call would wait for 200 s.
MAPS, RECEIVERS, PATIENCE = 20, 200, 50


def edit(host, text):
    return with_tenants(host, text.replace("max_calls = 100000", "max_calls = 400"))


with Cluster(2) as cluster:
    cluster.boot(edit)
    kept = {}
    for token in A, B:
        store = cluster.submit(0, {"open": True, "independent": True}, token=token)[0]
        answer = cluster.call(
            1, "PUT", store + "/batches/0/bytes", b"hello", token=token
        )
        kept[token] = answer[1]["paths"][0]

    maps = [f"{cluster.root}/map{n}" for n in range(MAPS)]
    shuffle = {
        "senders": [{"host": 1, "path": path, "late": True} for path in maps],
        "receivers": [{"host": 0}] * RECEIVERS,
    }
    first, status, body = cluster.submit_until_bound(
        0, {"shuffles": [shuffle]}, token=B
    )
    assert status == 200, body
    prefix = cluster.root if CONTROL else f"tagflow:flow/{first.split('/')[-1]}/0"
    flows = [
        {"from": 0, "to": 1, "path": f"{prefix}/{n}", "late": True}
        for n in range(MAPS * RECEIVERS)
    ]
    status, body = cluster.submit_until_bound(0, {"flows": flows}, token=B)[1:]
    assert status == 200, body
    time.sleep(2)

    outcomes = []
    for token in A, B:
        began, flows = time.time(), [{"from": 0, "to": 1, "path": kept[token]}]
        url, status, body = cluster.submit_until_bound(0, {"flows": flows}, token=token)
        assert status == 200, body
        outcome = cluster.outcome(0, url, PATIENCE, token=token)
        outcomes.append((outcome, round(time.time() - began, 1)))
    finish(
        all(outcome == "complete" for outcome, _ in outcomes),
        f"the other tenant's five bytes and the same tenant's gave {outcomes}",
    )
