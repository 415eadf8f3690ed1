#!/usr/bin/env python3
"""A fleet always has 0.5 to 2% of its hosts dead, and a drain must end beside them.

Of 200 hosts in 10 racks, host 5 is drained. No coflow has ever been submitted. `drain --wait` must return in 30 s.

Trigger: two hosts (1%) are dead. With --control one is."""

import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

DEAD = [50, 150][: 1 if "--control" in sys.argv else 2]
with Cluster(200) as c:
    c.boot(
        lambda host, text: text.replace("lanes = 0", "lanes = 1"),
        lambda host: " rack=r%d" % (host // 20),
    )
    end = time.time() + 120
    while any(
        c.call(host, "GET", "/v1/host")[1]["handovers_left"] for host in c.daemons
    ):
        assert time.time() < end
        time.sleep(0.5)
    for host in DEAD:
        c.kill(host)
    start = time.time()
    try:
        drain = subprocess.run(
            [BINARY, "drain", "--wait", "--socket", c.home(5) + "/api.sock"],
            capture_output=True,
            check=False,
            timeout=30,
        )
        ended, said = drain.returncode == 0, drain.stdout
    except subprocess.TimeoutExpired as late:
        ended, said = False, late.stdout
    took = time.time() - start
    print(said.decode().splitlines()[-1])
finish(
    ended,
    "beside %d dead hosts of 200, the drain of an empty host %s after %.0f s"
    % (len(DEAD), "ends" if ended else "still waits", took),
)
