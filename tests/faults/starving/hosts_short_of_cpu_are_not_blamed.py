#!/usr/bin/env python3
# Needs a quiet machine
"""Short of CPU, no running host is blamed, and every call ends.

24 daemons with a host timeout of 4 s share one core with 8 processes that spin, for 60 s. Eight clients, on other cores, run
all-to-all stages among six hosts at a time. Each call must be answered within 40 s, and once the CPU is back every admitted stage
must complete. With `--control` none spins.
"""

import os
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

HOSTS, SECONDS, LONGEST = 24, 60, 40
cores = os.sched_getaffinity(0)
calls, admitted = [], []


def pin(allowed):
    for daemon in cluster.daemons.values():
        for thread in os.listdir("/proc/%d/task" % daemon.pid):
            try:
                os.sched_setaffinity(int(thread), allowed)
            except ProcessLookupError:
                pass


def timed(call, *args):
    began = time.monotonic()
    answer = call(*args)
    calls.append(time.monotonic() - began)
    return answer


def client(seed):
    rng = random.Random(seed)
    while time.monotonic() < end:
        hosts, front = rng.sample(range(HOSTS), 6), rng.randrange(HOSTS)
        flows = [{"from": a, "to": b, "path": path} for a in hosts for b in hosts]
        url, status, _ = timed(cluster.submit, front, {"flows": flows})
        if status in (200, 201):
            admitted.append((front, url))
            timed(cluster.call, front, "GET", url + "?wait_ms=5000")


with Cluster(HOSTS) as cluster:
    cluster.boot(
        lambda host, text: re.sub(
            r"host_timeout_ms = \d+", "host_timeout_ms = 4000", text
        )
    )
    assert "host_timeout_ms = 4000" in open(cluster.home(0) + "/tagflow.toml").read()
    path = cluster.file("a", os.urandom(200_000))
    spin = "import os\nos.sched_setaffinity(0, {%d})\nwhile True: pass" % max(cores)
    spinners = [
        subprocess.Popen([sys.executable, "-c", spin], start_new_session=True)
        for _ in range(0 if "--control" in sys.argv else 8)
    ]
    try:
        pin({max(cores)})
        end = time.monotonic() + SECONDS
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(client, range(8)))
    finally:
        for spinner in spinners:
            spinner.kill()
    pin(cores)
    outcomes = [cluster.outcome(front, url, 60) for front, url in admitted]
finish(
    set(outcomes) == {"complete"} and max(calls) < LONGEST,
    "%d stages ended as %s, and the longest of %d calls took %.1f s"
    % (len(outcomes), set(outcomes), len(calls), max(calls)),
)
