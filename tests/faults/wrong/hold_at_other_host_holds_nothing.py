#!/usr/bin/env python3
"""docs/guarantees.md: "A wait, a read or a hold renews it for as long as it lasts, at any host."

The owner submits a coflow with a lease of 2 s at the sender, and takes a hold there, at the receiver or at a host with no part in it.
Its process lives on, so the flow must still be there later, and must go once the hold has ended.
"""

import os
import time

from rig import Cluster, finish

SENDER, RECEIVER = 0, 1

with Cluster(3) as c:
    c.boot()
    flow = {"from": SENDER, "to": RECEIVER, "path": c.file("a", b"saved")}
    urls, answers = [], []
    for host in range(3):
        url = c.submit(SENDER, {"flows": [flow], "lease_ms": 2_000})[0]
        assert c.outcome(SENDER, url, 30) == "complete"
        answers.append(c.call(host, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1])
        urls.append(url)
    time.sleep(10)
    reads = [c.check(RECEIVER, url, b"saved") for url in urls]
    for host, url in enumerate(urls):
        c.call(host, "DELETE", f"{url}/holds/1")
    time.sleep(10)
    later = [c.check(RECEIVER, url, b"saved") for url in urls]
finish(
    reads == ["ok"] * 3 and answers == [{"held": True}] * 3 and "ok" not in later,
    f"the holds answer {answers}. Reads give {reads}, and after the holds {later}",
)
