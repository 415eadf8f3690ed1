#!/usr/bin/env python3
"""A StreamingExchange's piece goes to a spare, since its reader's host has a full disk. The reader must wait for room."""

import os
import subprocess
import threading

from tagflow import Client, StreamingExchange, TagflowError

from pool import until
from rig import MIB, Cluster, finish


def on_small_disk(host, text):
    if host == 1:
        os.makedirs(disk := c.home(1) + "/data", exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True
        )
    return text


with Cluster(4) as c:
    c.boot(on_small_disk)
    at, data = [Client(c.home(it) + "/api.sock") for it in range(4)], os.urandom(MIB)
    filler = c.home(1) + "/data/filler"
    subprocess.run(
        ["cp", "/dev/zero", filler, "--sparse=never"], capture_output=True, check=False
    )
    assert until(lambda: at[1].host()["free_bytes"] == 0, 30)
    shuffle = StreamingExchange(1, 2, hosts=[1, 2], client=at[0])
    assert shuffle.run(lambda _: [data, data], timeout=60).moved
    threading.Timer(3, os.remove, [filler]).start()
    try:
        got = list(shuffle.via(at[1]).stream(0, timeout=60))
    except (TagflowError, TimeoutError) as error:
        finish(False, repr(error))
finish(got == [(0, data)], "the reader has its piece")
