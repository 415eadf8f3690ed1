#!/usr/bin/env python3
"""One tenant's sources that wait for batches must not make another tenant's start late.

Tenant b has 5,000 late sources that name batches which have yet to be added, and a host makes 200 looks
for such batches a second. Tenant a has one, and then adds its batch. With --control b's name late files.
"""

import time

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, with_tenants

# In order of arrival, a's look would come after 28 s.
SOURCES, PATIENCE = 5_000, 15

with Cluster(2) as cluster:
    cluster.boot(with_tenants)

    def await_batches(count, token, of_files=False):
        store = cluster.submit(0, {"open": True, "independent": True}, token=token)[0]
        prefix = cluster.root if of_files else f"tagflow:flow/{store.split('/')[-1]}"
        flows = [
            {"from": 0, "to": 1, "path": f"{prefix}/{n}/0", "late": True}
            for n in range(count)
        ]
        url, status, body = cluster.submit_until_bound(0, {"flows": flows}, token=token)
        assert status == 200, body
        return store, url

    await_batches(SOURCES, B, of_files=CONTROL)
    time.sleep(5)
    store, url = await_batches(1, A)
    time.sleep(2)
    kept = cluster.call(0, "PUT", store + "/batches/0/bytes", b"hello", token=A)
    assert kept[0] == 200, kept
    began = time.time()
    outcome = cluster.outcome(0, url, PATIENCE, token=A)
    finish(
        outcome == "complete",
        f"the other tenant's source is {outcome} {time.time() - began:.1f} s after its batch was saved",
    )
