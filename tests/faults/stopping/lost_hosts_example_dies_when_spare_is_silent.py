#!/usr/bin/env python3
"""`examples/lost_hosts.py` waits for a spare that is in trouble, and does not ask it to stand in for itself.

Host 2 is dead, and the spare is paused until 5 s after the example has turned to it. `--control` leaves out the pause."""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot()
    files = [c.file("text-%d" % number, b"one two\n") for number in range(5)]
    sockets = ["--socket=%s/api.sock" % c.home(host) for host in range(6)]
    c.kill(2)
    if "--control" not in sys.argv:
        c.daemons[5].send_signal(signal.SIGSTOP)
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
    time.sleep(5)
    c.daemons[5].send_signal(signal.SIGCONT)
    last = job.stdout.read().splitlines()[-1].strip()
finish(
    job.wait() == 0 and last == "5 two",
    "the job ended with status %d: %s" % (job.returncode, last),
)
