#!/usr/bin/env python3
"""The Python client's calls and reads resume by themselves for `patience` across a daemon's restart.
Once a daemon has answered, a command waits up to 60 s for it to return from a restart.

`tagflow read`, and Python's `read`, `read_many` and `status(wait=)`, wait for a late mapper. Their daemon is restarted, which
they ride out. 65 s later it is restarted again, and is away for one second. `--control` leaves the first restart out."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, FlowRange

with Cluster(6) as c, ThreadPoolExecutor(4) as pool:
    c.boot()
    socket = c.home(1) + "/api.sock"
    client = Client(socket)
    coflow = client.new_id()
    client.submit(coflow, [Flow(0, 1, c.root + "/late", late=True)])

    def command():
        done = subprocess.run(
            [BINARY, "read", coflow, "0", "--socket", socket],
            capture_output=True,
            check=False,
        )
        return done.stdout == b"rows" or done.stderr.decode().strip()

    calls = {
        "tagflow read": pool.submit(command),
        "read": pool.submit(lambda: client.read(coflow, 0) == b"rows"),
        "read_many": pool.submit(
            lambda: list(client.read_many(coflow, FlowRange(0))) == [b"rows"]
        ),
        "status": pool.submit(
            lambda: client.status(coflow, wait=300).state == "complete"
        ),
    }

    def restart():
        c.kill(1)
        time.sleep(1)
        c.start(1)

    time.sleep(1)
    if "--control" not in sys.argv:
        restart()
    time.sleep(65)
    assert not any(call.done() for call in calls.values())
    restart()
    os.rename(c.file("tmp", b"rows"), c.root + "/late")
    ends = {
        name: type(call.exception()).__name__ if call.exception() else call.result()
        for name, call in calls.items()
    }
failed = {name: end for name, end in ends.items() if end is not True}
finish(
    not failed, "%d of 4 gave up on a restart of one second: %s" % (len(failed), failed)
)
