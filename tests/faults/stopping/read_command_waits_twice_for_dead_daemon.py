#!/usr/bin/env python3
"""api.md: "a command waits up to 60 s" for its daemon to come back.

The daemon dies for good while `tagflow read` is writing out the first of two flows, all of which it has been sent."""

import subprocess
import time

from rig import BINARY, Cluster, finish

with Cluster(2) as c:
    c.boot()
    data = bytes(100_000)
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", data)}] * 2})[
        0
    ]
    assert c.outcome(0, url, 30) == "complete"
    line = [
        BINARY,
        "read",
        url.split("/")[-1],
        "0-1",
        "--socket",
        c.home(1) + "/api.sock",
    ]
    command = subprocess.Popen(line, stdout=subprocess.PIPE, bufsize=0, pipesize=4096)
    first = command.stdout.read(1)
    time.sleep(1)
    c.kill(1)
    began = time.monotonic()
    got, status = first + command.stdout.read(), command.wait()
    took = time.monotonic() - began
finish(
    status != 0 and 59 < took < 100,
    f"it gave {len(got)} bytes, and status {status} after {took:.0f} s",
)
