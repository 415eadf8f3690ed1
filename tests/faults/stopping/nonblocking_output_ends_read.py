#!/usr/bin/env python3
"""`tagflow read` "holds the lease while its output blocks". If that output is a non-blocking pipe, it gives up instead.

Event loops, CI runners and Node.js leave that flag on pipes that their children inherit. The consumer starts a second late, and
must get the whole flow. `--control` uses an ordinary pipe.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish

DATA = os.urandom(4 * MIB)
with Cluster(4) as c:
    c.boot()
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA)}]}
    )
    assert c.outcome(2, url, 20) == "complete"
    ours, theirs = os.pipe()
    os.set_blocking(theirs, "--control" in sys.argv)
    command = subprocess.Popen(
        [BINARY, "read", url.split("/")[-1], "0", "--socket", c.home(1) + "/api.sock"],
        stdout=theirs,
        stderr=subprocess.PIPE,
        text=True,
    )
    os.close(theirs)
    time.sleep(1)
    got = open(ours, "rb").read()
    said = command.communicate()[1].strip()
finish(
    got == DATA and command.returncode == 0,
    "%d of %d bytes came, and it exits with %d %s"
    % (len(got), len(DATA), command.returncode, said),
)
