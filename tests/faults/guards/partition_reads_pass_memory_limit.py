#!/usr/bin/env python3
"""Readers' buffers take about 100 MiB, however many reducers read at once.

A read of partitions first loads the index entries of 64 flows, from each flow's start up to the
wanted partitions, and no budget bounds that load. With --control the same reducers read as many
bytes of the first partitions, whose entries are at the start.
"""

import struct
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish
from rigs.stress import mib
from rigs.tenants import CONTROL, B, with_tenants

MAPS, PARTITIONS, REDUCERS, EACH, BYTES = 300, 20_000, 400, 50, 40
# Five times what docs/limits.md gives.
MOST_GROWTH_MIB = 500

with Cluster(2) as cluster:
    cluster.boot(with_tenants)
    data = bytes(n % 251 for n in range(PARTITIONS * BYTES))
    cuts = struct.pack(f">{PARTITIONS + 1}Q", *range(0, len(data) + 1, BYTES))
    sender = {
        "host": 1,
        "path": cluster.file("d", data),
        "index": cluster.file("i", cuts),
    }
    shuffle = {
        "senders": [sender] * MAPS,
        "receivers": [{"host": 0}],
        "partitions": [0, PARTITIONS],
    }
    url = cluster.submit_until_bound(0, {"shuffles": [shuffle]}, token=B)[0]
    assert cluster.outcome(0, url, 60, token=B) == "complete"
    before = mib(cluster, 0, "VmHWM")

    def reduce(number):
        first = 0 if CONTROL else number * EACH
        wanted = {"first": first, "end": first + EACH}
        status, body = cluster.call(0, "POST", url + "/partitions", wanted, token=B)
        part = data[first * BYTES : (first + EACH) * BYTES]
        frames = (struct.pack(">IIQ", 0, n, len(part)) + part for n in range(MAPS))
        # A refusal for load would be right too.
        assert status in (429, 503) or body == b"".join(frames), (status, body[:200])

    with ThreadPoolExecutor(REDUCERS) as reducers:
        list(reducers.map(reduce, range(REDUCERS)))
    peak = mib(cluster, 0, "VmHWM")
    finish(
        peak - before <= MOST_GROWTH_MIB,
        f"{REDUCERS} reducers took their host from {before} to {peak} MiB",
    )
