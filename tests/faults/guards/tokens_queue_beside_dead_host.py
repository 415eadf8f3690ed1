#!/usr/bin/env python3
"""One of three hosts is dead, and 100 machines each have a join token made at once. Every call must be answered
before its client gives up, after 30 s."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

with Cluster(3) as c, ThreadPoolExecutor(100) as pool:
    c.boot()
    c.save(0, 1, 100)
    c.kill(2)
    calls = [
        pool.submit(c.call, 0, "POST", "/v1/tokens", timeout=30) for _ in range(100)
    ]
    answers = Counter(it.result()[1].get("code", "made") for it in calls)
finish(answers == {"made": 100}, "the calls gave %s" % dict(answers))
