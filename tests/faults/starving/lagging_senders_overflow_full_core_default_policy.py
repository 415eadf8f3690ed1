#!/usr/bin/env python3
# Needs a quiet machine
"""Receivers back off from a full link to the core, and small stages still cross it soon.

No fault at all. Default policy, and a host list that names no racks. Two bridges of 8 hosts at 0.1 Gbps are joined at 4:1, and
run one all-to-all stage. Stages of 50 kB cross meanwhile. With `--control` the large stage has only the flows that cross.
"""

import os
import sys
import time

from wire import Net, finish, limit, one_by_one

option = lambda name, default: (
    float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
)
GBPS, RACK, QUEUE = option("--gbps", 0.1), 8, int(option("--queue", 256 << 10))

with Net() as net:
    net.switched(2 * RACK, 9000)
    net.switch.run(
        "ip link add name sw2 mtu 9000 up type bridge; ip link add name ca mtu 9000 type veth peer name cb mtu 9000"
    )
    net.switch.run("ip link set ca master sw up; ip link set cb master sw2 up")
    for port in range(RACK, 2 * RACK):
        net.switch.run("ip link set port%d master sw2" % port)
    for host in net.hosts:
        one_by_one(host, host.device)
    for device in "ca", "cb":
        limit(net.switch, device, GBPS * RACK / 4, QUEUE, 32768)
    net.boot(GBPS, 9000)
    large, small, size = (
        net.root + "/large",
        net.root + "/small",
        int(GBPS * 125e6 * 1.5 / RACK),
    )
    for path, length in (large, size), (small, 50_000):
        with open(path, "wb") as out:
            out.write(os.urandom(length))
    pairs = [(a, b) for a in range(2 * RACK) for b in range(2 * RACK) if a != b]
    crossing = [(a, b) for a, b in pairs if a // RACK != b // RACK]
    began = time.monotonic()
    url = net.submit(
        [(a, b, large) for a, b in (crossing if "--control" in sys.argv else pairs)]
    )[0]
    time.sleep(1)
    times = []
    while (at := time.monotonic()) < began + 5:
        sender, receiver = len(times) % RACK, RACK + len(times) % (RACK - 1)
        assert (
            net.outcome(sender, net.submit([(sender, receiver, small)])[0], 10)
            == "complete"
        )
        times.append(time.monotonic() - at)
    assert net.outcome(0, url, 30) == "complete"
    lost = sum(
        net.call(host, "GET", "/v1/host")[1]["counters"]["bytes_lost"]
        for host in range(2 * RACK)
    )
    finish(
        lost < 0.4 * size * len(crossing),
        "%d MB were lost for %d MB that crossed the core, and the median small stage took %.0f ms"
        % (
            lost / 1e6,
            size * len(crossing) / 1e6,
            1000 * sorted(times)[len(times) // 2],
        ),
    )
