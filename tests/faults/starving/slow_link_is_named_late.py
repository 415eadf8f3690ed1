#!/usr/bin/env python3
# Needs a quiet machine
"""lost-hosts.md: a host whose link carries under a quarter of its rate is reported `slow` after about 1 s.

One of eight loaded hosts has a tenth of its link for 8 s. Each stage that waits 2 s for it must have been told by then.
With `--control` the same host's disk is slow instead. See journal/bugs/slow-link-is-named-late.md.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import BINARY, finish

FAULT = "slow-disk" if "--control" in sys.argv else "slow-link"
with tempfile.TemporaryDirectory() as folder:
    report = Path(folder, "report.json")
    flags = "--seeds", "12", "--faults", FAULT, "--json", report
    subprocess.run([BINARY, "bad-host", *flags], check=True)
    row = json.loads(report.read_text())["trials"][0]["rows"][-1]
heard = row["first_heard_ms"]
finish(
    row["long"] > 0 and row["untold"] == 0,
    f"first heard after {heard} ms; {row['untold']} of {row['long']} stages waited 2 s untold",
)
