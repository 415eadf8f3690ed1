#!/usr/bin/env python3
"""A rerouted receiver may leave with the only copy of a saved batch, if its stand-in has also given up a flow of that batch.

Promise (batches.md, invariant 5): "Only the owner takes back a saved batch. No fault drops one, and a rerouted
receiver cannot leave until the new one has it."

Steps: an independent batch has a large flow to host 4 and a small one to host 2. It is saved, and its sources are
deleted. One reroute moves receiver 4 to host 2, and receiver 2 to host 3. `tagflow leave` runs on host 4, whose daemon
is stopped once that has succeeded. Links have 20 Mbit/s, so that the move takes a while. No fault.

Expected: `leave` waits until host 2 has the flow, and the coflow completes.
Came: `leave` succeeds at once. The batch is `lost`, and the flow is gone.

With --control the reroute moves only receiver 4 to host 2.
"""

import os
import re
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish
from streams import Stream


def edit(_, text):
    text = re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text)
    return text.replace("host_timeout_ms = 60000", "host_timeout_ms = 15000")


with Cluster(5) as c:
    c.boot(edit)
    data = os.urandom(60 * MIB)
    paths = [c.file("large", data), c.file("small", b"small")]
    s = Stream(c)
    s.add(0, [(4, 4, paths[0]), (0, 2, paths[1])])
    assert s.fate(0) == "saved"
    for path in paths:
        os.unlink(path)
    moves = [{"from": 4, "to": 2}] + [{"from": 2, "to": 3}] * (
        "--control" not in sys.argv
    )
    answer = s.call("PUT", "/reroutes/0", {"receivers": moves})
    assert isinstance(answer, dict), answer
    began = time.time()
    leave = [BINARY, "leave", "--socket", c.home(4) + "/api.sock"]
    subprocess.run(leave, check=True, timeout=100, stdout=subprocess.DEVNULL)
    took = time.time() - began
    c.stop(4)
    got = c.check(2, s.url, data)
    s.follow(3000)
finish(
    got == "ok" and s.states[0] == ["saved"],
    f"leave succeeded after {took:.0f} s; the read then gave {got}, and the batch's states were {s.states[0]}",
)
