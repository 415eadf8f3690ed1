#!/usr/bin/env python3
"""P4: one client must not stall a host. A manifest has 500,000 extents. A client asks, one call
at a time, for a flow that another host receives, as `tagflow read` does on a local cluster. Such a refusal must cost the
steward no more than 20 times the CPU that it does for a small manifest, since its engine does nothing else meanwhile."""

import os
import time

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    cpu = lambda: (
        sum(map(int, open("/proc/%d/stat" % c.daemons[0].pid).read().split()[13:15]))
        / os.sysconf("SC_CLK_TCK")
    )

    def cost(extents):
        url, status, _ = c.submit(
            0,
            {
                "flows": [
                    {
                        "from": 2,
                        "to": 3,
                        "late": True,
                        "extents": [{"path": c.root + "/late"}] * extents,
                    }
                ]
            },
        )
        assert status == 200
        time.sleep(3)
        calls, seconds, until = 0, cpu(), time.time() + 6
        while time.time() < until:
            assert c.call(1, "GET", url + "/flows/0/0")[1]["code"] == "wrong_host"
            calls += 1
        return (cpu() - seconds) * 1000 / calls

    small, large = cost(1), cost(500_000)
finish(
    large < max(20 * small, 2),
    "a `wrong_host` answer takes the steward %.2f ms of CPU, and %.0f ms with a large manifest"
    % (small, large),
)
