#!/usr/bin/env python3
"""One tenant's questions about available hosts must not make another tenant's wait for long.

Beside a dead host each `GET /v1/hosts?available=true` takes 2 s, and all tenants stand in one line
for four places. Sixty tasks of tenant b ask at once, and then one of tenant a. With --control no
host is dead.
"""

import threading
import time

from rig import Cluster, finish
from rigs.tenants import CONTROL, A, B, with_tenants

TASKS = 60

with Cluster(4) as cluster:
    cluster.boot(with_tenants)
    if not CONTROL:
        cluster.kill(3)

    def ask(token):
        return cluster.call(0, "GET", "/v1/hosts?available=true", token=token)

    for _ in range(TASKS):
        threading.Thread(target=ask, args=[B], daemon=True).start()
    time.sleep(1)
    began = time.time()
    status, hosts = ask(A)
    took = time.time() - began
    finish(
        status == 200 and took < 8,
        f"the other tenant's list of {len(hosts)} hosts took {took:.1f} s",
    )
