#!/usr/bin/env python3
# Needs a quiet machine
"""Under `fair` and `fifo-lm` too, stages that do not involve a slow host are not held up.

Host 2's link runs at a tenth of its rate, and it sends one flow to host 0. A flow from the healthy host 1 to host 0 has a
right to half of host 0's link, and nine tenths are left for it. `--policy fair` picks that policy in place of `fifo-lm`.
With `--control` host 2's link is sound. Needs root, for network namespaces.
"""

import sys
import time

from wire import MIB, Net, finish, limit, new_id

GBPS = 0.5
policy = (
    sys.argv[sys.argv.index("--policy") + 1] if "--policy" in sys.argv else "fifo-lm"
)

with Net() as net:
    net.switched(3, 9000)
    net.boot(GBPS, 9000, lambda host, text: text.replace("fifo-tiers", policy))
    if "--control" not in sys.argv:
        limit(net.hosts[2], net.hosts[2].device, GBPS / 10, 1 << 20, 32 << 10)
    extents = [{"path": net.file("a", 16), "offset": 0, "length": 16 * MIB}] * 60
    for sender in 2, 1:
        assert (
            net.call(
                0,
                "PUT",
                "/v1/coflows/" + new_id(),
                {"flows": [{"from": sender, "to": 0, "extents": extents}]},
            )[0]
            < 300
        )
        time.sleep(0.3)

    def sent():
        return time.monotonic(), [
            net.metrics(host)["flow_sent_bytes_total"] for host in (1, 2)
        ]

    time.sleep(2)
    began, before = sent()
    time.sleep(5)
    ended, after = sent()
    healthy, other = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        healthy > 0.3,
        "under %s host 2 uses %.0f%% of the downlink, and the healthy stage has %.1f%%"
        % (policy, 100 * other, 100 * healthy),
    )
