#!/usr/bin/env python3
"""A `tagflow read --partitions` that only waits for the seal makes a reroute fail, and then prints nothing with status 0.

Promise (C29, D18): such a read "waits for the seal, or for an independent coflow to complete, so that it misses no
sender". A stand-in's other bytes replace saved ones unless a reader has asked for a flow.

Steps: batch 0 has two senders, of which one is late. The command waits. The first sender is rerouted to a stand-in with
other bytes, the late source appears, and the coflow is sealed.
Expected: `complete`, and the stand-in's bytes, as when the same read waits by HTTP.
Came: an ordinary coflow fails with `source_changed`. An independent one drops the batch, and the read succeeds empty.

--control makes the same waiting read by HTTP.
"""

import os
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish


def read(url):
    if "--control" in sys.argv:
        body = c.call(1, "POST", url + "/partitions", {"first": 0, "end": 1})[1]
        return 0, body[16:21] + body[37:]
    command = [BINARY, "read", url.split("/")[-1], "--partitions", "0"]
    command += ["--socket", c.home(1) + "/api.sock"]
    done = subprocess.run(command, check=False, capture_output=True, timeout=60)
    return done.returncode, done.stdout


def attempt(independent):
    entries, late = struct.pack(">2Q", 0, 5), f"{c.root}/late-{independent}"
    old, new, index = (
        c.file("old", b"older"),
        c.file("new", b"NEWER"),
        c.file("index", entries),
    )
    url, _, _ = c.submit(0, {"open": True, "independent": independent})
    senders = [
        {"host": 3, "path": old, "index": index},
        {"host": 0, "path": old, "index": late, "late": True},
    ]
    shuffle = {"senders": senders, "receivers": [{"host": 1}], "partitions": [0, 1]}
    assert c.call(0, "PUT", url + "/batches/0", {"shuffles": [shuffle]})[0] == 200
    reading = ThreadPoolExecutor().submit(read, url)
    time.sleep(2)
    move = {"from": 3, "to": 2, "flow": 0, "source": {"path": new, "index": index}}
    c.call(0, "PUT", url + "/reroutes/1", {"senders": [move]})
    time.sleep(2)
    os.rename(c.file("next", entries), late)
    c.call(0, "POST", url + "/seal")
    return c.outcome(0, url, 20), *reading.result()


with Cluster(4) as c:
    c.boot()
    ordinary, independent = attempt(False), attempt(True)
finish(
    ordinary == independent == ("complete", 0, b"NEWERolder"),
    f"the verdict, the read's status and its bytes are {ordinary}, and if independent {independent}",
)
