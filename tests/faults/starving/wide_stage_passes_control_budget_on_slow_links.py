#!/usr/bin/env python3
# Expected to fail
"""Control bytes stay under 1% of every link in its worst 10 s. This is what the simulator shows of the run of 4,000 hosts.

No fault. One stage has 600 senders and 45 receivers, as many members as that run's widest, on its links of 5 Mbit/s.
With `--control` the links and the flows are 20 times as large. See journal/bugs/control-bytes-at-4000-hosts.md.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import BINARY, finish

SCALE = 20 if "--control" in sys.argv else 1


def stage(at_ms, senders, receivers):
    return {
        "id": str(at_ms),
        "arrival_ms": at_ms,
        "declared": True,
        "senders": [[host, 1, 0] for host in senders],
        "receivers": [[host, 600_000 * SCALE] for host in receivers],
    }


lines = [
    {"hosts": 645, "link_gbps": 0.005 * SCALE},
    stage(0, range(600), range(600, 645)),
    # A shorter run would be measured over its own length.
    stage(10_000, [0], [1]),
]
with tempfile.TemporaryDirectory() as folder:
    workload, report = Path(folder, "wide.jsonl"), Path(folder, "report.json")
    workload.write_text("".join(json.dumps(line) + "\n" for line in lines))
    flags = "--chunk-kib", "0", "--threads", "1", "--json", report
    subprocess.run([BINARY, "sim", workload, *flags], check=True)
    share = json.loads(report.read_text())["control_share_max"]
finish(share < 0.01, "control bytes took %.1f%% of the worst link" % (100 * share))
