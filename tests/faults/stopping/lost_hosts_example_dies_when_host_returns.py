#!/usr/bin/env python3
"""`examples/lost_hosts.py` survives the death of a mapper's host or a reducer's. The recipes of docs/lost-hosts.md work as written.

Host 2 is killed. The example hears of that and runs its map again, and meanwhile the daemon is restarted, as the unit does after a second.
The coflow completes by itself, so the reroute is answered with `decided`. `--control` leaves the host dead."""

import os
import subprocess
import sys

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot()
    files = [
        c.file(
            "text-%d" % number,
            b"one two three four\n" * (1_500_000 if number == 2 else 1),
        )
        for number in range(5)
    ]
    sockets = [
        word for host in range(6) for word in ("--socket", c.home(host) + "/api.sock")
    ]
    c.kill(2)
    job = subprocess.Popen(
        [
            sys.executable,
            "-u",
            "clients/python/examples/lost_hosts.py",
            *files,
            *sockets,
        ],
        text=True,
        env=dict(os.environ, PYTHONPATH="clients/python/src"),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    assert "stands in" in job.stdout.readline()
    if "--control" not in sys.argv:
        c.start(2)
    lines = job.stdout.read().splitlines()
finish(
    job.wait() == 0 and lines[-1].split()[0] == "1500004",
    "the job ended with status %d: %s" % (job.returncode, lines[-1].strip()),
)
