#!/usr/bin/env python3
# Needs a quiet machine
"""One dead path of many neither stalls nor fails a coflow.

The network hashes addresses and ports onto 4 paths, and one of them drops everything. Eight pairs of hosts each move one
coflow. No pair should stand still for a second, or get under a quarter of its link. Which ports are hit is chance.
`--paths N` sets the number of paths, and with `--control` none is dead.
Needs root, for network namespaces.
"""

import sys
import time

from wire import Net, finish, new_id

GBPS, PAIRS, SECONDS = 0.1, 8, 15
paths = int(sys.argv[sys.argv.index("--paths") + 1]) if "--paths" in sys.argv else 4

with Net() as net:
    net.switched(2 * PAIRS, 9000)
    net.boot(GBPS, 9000)
    extents = [{"path": net.file("a", 1), "offset": 0, "length": 100_000}]
    for pair in range(PAIRS):
        manifest = {
            "flows": [{"from": 2 * pair, "to": 2 * pair + 1, "extents": extents}] * 2500
        }
        assert net.call(2 * pair, "PUT", "/v1/coflows/" + new_id(), manifest)[0] < 300
    for host in [] if "--control" in sys.argv else net.hosts:
        host.run(
            "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; "
            "add rule inet t c jhash ip saddr . ip daddr . udp sport . udp dport mod %d seed 0x1 0 drop'"
            % paths
        )

    received = lambda pair: net.call(2 * pair + 1, "GET", "/v1/host")[1]["counters"][
        "bytes_received"
    ]
    began = time.monotonic()
    first = [received(pair) for pair in range(PAIRS)]
    last, gaps = [(began, count) for count in first], [0] * PAIRS
    while time.monotonic() < began + SECONDS:
        for pair in range(PAIRS):
            count, now = received(pair), time.monotonic()
            if count > last[pair][1]:
                last[pair] = now, count
            gaps[pair] = max(gaps[pair], now - last[pair][0])
        time.sleep(0.03)
    shares = sorted(
        (count - before) / SECONDS / (GBPS * 125e6)
        for before, (_, count) in zip(first, last)
    )
    finish(
        max(gaps) < 1 and shares[0] > 0.25,
        "the longest standstill was %.1f s, and the pairs had %s of their links"
        % (max(gaps), ", ".join("%.0f%%" % (100 * share) for share in shares)),
    )
