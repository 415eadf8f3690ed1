#!/usr/bin/env python3
# Needs a quiet machine
"""CHANGELOG.md, 0.4.0: while tiny flows keep to the budget for control bytes, "other coflows have the link meanwhile".

No fault. Under `fair`, at 100 Mbit/s, four clients run stages of 484 flows of 200 bytes from host 1 to host 0, which leave its link 97% idle.
A skewed stage from host 2 to host 0 has 700 flows of 100 bytes and one of 10 MiB, and takes 1 s alone. It must finish within 30 s.
With `--control` it has 300 tiny flows. `--policy`, `--gbps`, `--mib` and `--priority` change the rest."""

import os
import struct
import sys
import threading
import time

from rig import MIB, Cluster, finish


def option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def shuffle(name, sizes, senders):
    ends = [0]
    for size in sizes:
        ends.append(ends[-1] + size)
    index = c.file(name + ".index", struct.pack(">%dQ" % len(ends), *ends))
    source = {
        "path": c.file(name, os.urandom(ends[-1])),
        "index": index,
        "bytes": ends[-1],
    }
    group = {
        "senders": [dict(source, host=it) for it in senders],
        "receivers": [{"host": 0}] * len(sizes),
    }
    return {"shuffles": [group]}


def run_short_stages():
    while not done.is_set():
        url = c.submit(3, short)[0]
        c.outcome(3, url, 60)
        c.call(3, "DELETE", url)


def received():
    return c.call(0, "GET", "/v1/host")[1]["counters"]["bytes_received"]


with Cluster(4) as c:
    gbps, policy = option("--gbps", "0.1"), option("--policy", "fair")
    c.boot(
        lambda host, text: text.replace("gbps = 1.0", "gbps = " + gbps).replace(
            '"fifo-tiers"', '"%s"' % policy
        )
    )
    short = shuffle("short", [200] * 22, [1] * 22)
    skewed = shuffle(
        "skewed",
        [100] * (300 if "--control" in sys.argv else 700)
        + [int(option("--mib", 10)) * MIB],
        [2],
    )
    skewed["priority"] = int(option("--priority", 0))
    done = threading.Event()
    for _ in range(4):
        threading.Thread(target=run_short_stages, daemon=True).start()
    time.sleep(2)
    began, before = time.monotonic(), received()
    url = c.submit(3, skewed)[0]
    state = c.outcome(3, url, 30)
    took, body = time.monotonic() - began, c.call(3, "GET", url)[1]
    used = (received() - before) * 8 / took / float(gbps) / 1e9
    done.set()
finish(
    state == "complete",
    "after %.1f s the stage is %s, with %d of %d flows and %d bytes saved. Host 0's link was %.0f%% used"
    % (
        took,
        state,
        body["flows_saved"],
        body["flows"],
        body["bytes_saved"],
        100 * used,
    ),
)
