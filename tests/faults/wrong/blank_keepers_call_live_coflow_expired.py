#!/usr/bin/env python3
"""More keepers losing state "costs time only, while any keeper of the coflow remembers it, up or down".

Five hosts complete some coflows, and later expire over 4,096 released IDs each. Host 3 goes down with its disk, and hosts
0 to 2 get empty ones. Host 4 gives them a mark below which they are blank, and three blank keepers of four mean
`expired`. So coflows that nobody released, and that host 3 remembers, answer `expired` (410), which is final to a client.

With --control few IDs have expired, and the same calls answer `unavailable` until host 3 is back."""

import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

COFLOWS, RELEASES = 30, 100 if "--control" in sys.argv else 6200
with Cluster(5) as c, ThreadPoolExecutor(COFLOWS) as pool:
    c.boot(
        lambda host, text: (
            text.replace("retention_ms = 3600000", "retention_ms = 3000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 6000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 4000")
        )
    )
    manifest = {"flows": [{"from": 4, "to": 3, "path": c.file("a", b"x")}]}
    urls = [c.submit(0, manifest)[0] for _ in range(COFLOWS)]
    assert all(c.outcome(0, url, 10) == "complete" for url in urls)
    list(
        pool.map(
            lambda n: c.call(n % c.count, "DELETE", "/v1/coflows/" + new_id()),
            range(RELEASES),
        )
    )
    time.sleep(6)
    for host in range(4):
        c.kill(host)
    for host in range(3):
        shutil.rmtree(c.home(host) + "/data")
        c.start(host)
    time.sleep(10)
    during = list(pool.map(lambda url: c.outcome(4, url, 0), urls))
    c.start(3)
    time.sleep(15)
    after = list(pool.map(lambda url: c.outcome(4, url, 0), urls))
    unread = [
        it
        for it in pool.map(lambda url: c.call(3, "GET", url + "/flows/0/0")[1], urls)
        if it != b"x"
    ]
finish(
    "expired" not in during and set(after) == {"complete"} and not unread,
    "of %d unreleased coflows, %d answer `expired` while host 3 is down; with it back they answer %s, and %d cannot be read"
    % (COFLOWS, during.count("expired"), dict(Counter(after)), len(unread)),
)
