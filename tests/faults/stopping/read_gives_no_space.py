#!/usr/bin/env python3
# Mechanism: the store's files and fault switches
"""On a full disk reads go on, and 429 means that nothing was admitted. The receiver of a complete coflow has a full
disk (not with `--control`), and reads of its segments fail. Both are the documented fault switches. The read must not give `no_space`."""

import glob
import os
import subprocess
import sys

from rig import MIB, Cluster, finish

popen = subprocess.Popen
subprocess.Popen = lambda words, **options: popen(
    words + ["--fault-switches"] * (words[1] == "daemon"), **options
)
with Cluster(4) as c:
    c.boot()
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": c.file("a", os.urandom(8 * MIB))}]}
    )
    assert c.outcome(2, url, 20) == "complete"
    faults = c.home(1) + "/data/faults"
    os.makedirs(faults, exist_ok=True)
    if "--control" not in sys.argv:
        open(faults + "/full", "w").close()
    with open(faults + "/fail-reads", "w") as out:
        out.write(os.path.basename(min(glob.glob(c.home(1) + "/data/segment-[0-9]*"))))
    status, body = c.call(1, "GET", url + "/flows/0/0", timeout=90)
finish(
    status not in (0, 429),
    "the read got HTTP %d %s" % (status, body if status != 200 else ""),
)
