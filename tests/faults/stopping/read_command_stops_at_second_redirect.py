#!/usr/bin/env python3
"""api.md: in a local cluster, `read` "finds the receiver by itself".

It is sent on to the receiver of a late flow, and waits there. Then the flow is rerouted. With `--control` it is not."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import BINARY, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow

os.environ["TAGFLOW_CLUSTER"] = name = "redirect-" + os.urandom(4).hex()


def run(*words):
    return subprocess.check_output([BINARY, *words], text=True).strip()


with tempfile.TemporaryDirectory() as root:
    run("cluster", "--name", name, "start", "--root", root)
    try:
        client = Client(run("cluster", "--name", name, "socket", "0"))
        coflow, late = client.new_id(), Path(root, "late")
        client.submit(coflow, [Flow(0, 1, late, late=True)])
        line = [BINARY, "read", coflow, "0", "--host", "0"]
        command = subprocess.Popen(line, stdout=subprocess.PIPE)
        time.sleep(2)
        if "--control" not in sys.argv:
            run("reroute", coflow, "1:2")
        Path(root, "draft").write_bytes(b"rows")
        Path(root, "draft").rename(late)
        client.ready(coflow)
        got = command.communicate(timeout=60)[0]
    finally:
        run("cluster", "--name", name, "stop")
finish(
    (got, command.returncode) == (b"rows", 0),
    f"it gave {got}, and status {command.returncode}",
)
