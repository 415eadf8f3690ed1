#!/usr/bin/env python3
"""If a lease cannot be had, "the daemon logs that once". Two sources are sent from ramfs, which older kernels give leases. It needs root."""

import fcntl
import subprocess
from pathlib import Path

from rig import Cluster, finish

with Cluster(3) as c:
    subprocess.run(["mount", "-t", "ramfs", "none", c.root], check=True)
    c.boot()
    paths = [c.file(name, b"bytes") for name in "ab"]
    with open(paths[0]) as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            expected = 0
        except OSError:
            expected = 1
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": it} for it in paths]})[0]
    end = c.outcome(0, url, 30)
    lines = Path(c.home(0), "log").read_text().count("grants no leases")
    subprocess.run(["umount", "--lazy", c.root], check=True)
finish(
    end == "complete" and lines == expected,
    "the coflow is %s, and the log has %d warnings" % (end, lines),
)
