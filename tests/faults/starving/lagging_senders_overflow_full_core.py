#!/usr/bin/env python3
# Needs a quiet machine
"""Receivers back off from a full link to the core, and small stages still cross it soon.

No fault at all. Two racks of 8 hosts at 0.1 Gbps and 4:1 run one all-to-all stage under `fifo-lm`, and 40 stages of 50 kB
cross meanwhile. `--policy P` and `--hosts N` change that. With `--control` the large stage only goes from one rack to the
other, so that no sender within a rack passes those outside it.
"""

import json
import re
import subprocess
import sys
import tempfile

from rig import BINARY, finish

option = lambda name, default: (
    sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default
)
hosts = int(option("--hosts", 16))
rack = hosts // 2


def stage(name, at, senders, receivers, size):
    return {
        "id": name,
        "arrival_ms": at,
        "declared": True,
        "senders": [[host, 100, 0] for host in senders],
        "receivers": [[host, size] for host in receivers],
    }


if "--control" in sys.argv:
    large = stage("large", 0, range(rack), range(rack, hosts), 18_750_000)
else:
    large = stage("large", 0, range(hosts), range(hosts), 37_500_000)
small = [
    stage("s%d" % n, 1000 + 100 * n, [n % rack], [rack + n % (rack - 1)], 50_000)
    for n in range(40)
]
with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as workload:
    workload.writelines(
        json.dumps(line) + "\n"
        for line in [{"hosts": hosts, "link_gbps": 0.1}, large, *small]
    )
    workload.flush()
    command = [
        BINARY,
        "replay",
        workload.name,
        "--check-at-once",
        "--rack-hosts",
        str(rack),
    ]
    text = subprocess.run(
        command + ["--policy", option("--policy", "fifo-lm")],
        capture_output=True,
        text=True,
        check=True,
    ).stdout
lost = float(re.search(r"lost_mb\s+(\S+)", text)[1])
crossing = 18.75 * rack * (1 if "--control" in sys.argv else 2)
finish(
    lost < 0.35 * crossing,
    "%.0f MB were lost for %.0f MB that crossed the core; stages: %s"
    % (lost, crossing, re.search(r"median [^,]*, p99 [^,]*", text)[0]),
)
