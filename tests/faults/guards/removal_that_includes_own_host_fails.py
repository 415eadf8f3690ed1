#!/usr/bin/env python3
"""docs/membership.md: `tagflow hosts remove HOST...` "Removes hosts for good, live or dead".

Steps: a pool of four transient hosts is removed with one command, without `--wait`, on one of the four. No fault.
Expected: it succeeds, or is refused at once for a true reason. Came: all four have left, but the command waits for over
a minute, and fails. It says that the three healthy stable hosts do not answer, and advises `hosts destroyed`.
With --control the command runs on a host that stays."""

import subprocess
import sys
import time

from pool import Pool
from rig import BINARY, finish

with Pool(3) as c:
    c.boot()
    hosts = [str(c.join(name, 0, transient=True)) for name in range(3, 7)]
    at, began = 0 if "--control" in sys.argv else 3, time.time()
    line = [BINARY, "hosts", "remove", *hosts, "--socket", c.home(at) + "/api.sock"]
    done = subprocess.run(
        ["timeout", "105", *line], check=False, capture_output=True, text=True
    )
    took = time.time() - began
    left = [it["host"] for it in c.membership(0)["hosts"] if it["standing"] == "left"]
good = took < 15 and "destroyed" not in done.stderr
finish(
    good,
    f"hosts {left} have left. The command ended with {done.returncode} after {took:.0f} s: {done.stderr.strip()}",
)
