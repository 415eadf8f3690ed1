#!/usr/bin/env python3
"""docs/operating.md: "Allow 1 GiB" of memory. docs/limits.md: parsed bodies take 256 MiB.

No fault, and default limits. Readers make a host start all the threads that also parse. It is then sent twelve large manifests, two at a
time, and refuses each. It may not pass 1 GiB. With `--control` it is sent two."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish
from rigs.stress import mib

with Cluster(1) as c, ThreadPoolExecutor(2) as pool:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 200000"
        )
    )
    flows = [{"from": 0, "to": 0, "path": c.root + "/a"}] * 500_000
    large = json.dumps({"flows": flows}, separators=(",", ":")).encode()
    url = c.save(0, 0, 64 * MIB)[0]
    readers = [c.request(0, "GET", url + "/flows/0/0") for _ in range(200)]
    count = 2 if "--control" in sys.argv else 12
    statuses = list(
        pool.map(lambda _: c.submit(0, large, timeout=300)[1], range(count))
    )
    peak = mib(c, 0, "VmHWM")
finish(
    peak <= 1024 and 413 in statuses,
    f"the daemon took {peak} MiB, and answered {set(statuses)}",
)
