#!/usr/bin/env python3
# Mechanism: the store's files
"""Saved bytes are deleted only when their owner or an operator asks.

A cluster of one host completes a coflow, and loses its journal, so that no host knows the coflow. Its bytes must outlast
several host timeouts and a restart, be listed, and go when an operator releases them. `--control` keeps the journal.
"""

import glob
import os
import sys
import time

from rig import Cluster, finish

DATA = os.urandom(300_000)


def is_held():
    paths = glob.glob(c.home(0) + "/data/segment-[0-9]*")
    return any(DATA[:2000] in open(path, "rb").read() for path in paths)


def run_for(seconds):
    c.start(0)
    time.sleep(seconds)
    c.kill(0)


with Cluster(1) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 3000"
        )
    )
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", DATA)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    c.kill(0)
    if "--control" not in sys.argv:
        for path in glob.glob(c.home(0) + "/data/segment-journal-*"):
            os.remove(path)
        c.let_found()
    # The first start ends before it has asked anyone.
    run_for(0), run_for(10)
    # A lone host waits for its journal until that is given up. Only then can it find that nobody knows the coflow.
    c.restore()
    run_for(0), run_for(10), run_for(10)
    kept = is_held()
    c.start(0)
    listed = c.call(0, "GET", "/v1/coflows")[1]
    time.sleep(2)
    for coflow in listed:
        c.call(0, "DELETE", "/v1/coflows/" + coflow["id"])
    end = time.time() + 30
    while c.call(0, "GET", "/v1/host")[1]["stored_bytes"] and time.time() < end:
        time.sleep(0.2)
    freed = not is_held()
finish(
    kept and len(listed) == 1 and freed,
    "the bytes were kept: %s; %d coflows were listed; their release freed them: %s"
    % (kept, len(listed), freed),
)
