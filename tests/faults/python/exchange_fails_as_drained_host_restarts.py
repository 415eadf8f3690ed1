#!/usr/bin/env python3
"""An Exchange that has gone round a draining host fails with `draining` when that host is stopped and started.

Promise (I37; 78c8dc2b): a shuffle goes on past a drain, and past a lost host.
Steps: maps run in a process pool. Host 3 drains before map 0, is stopped before map 1, and starts as map 2 begins.
--control leaves out the drain, with the same restart.
"""

import os
import sys
import threading
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Pipe

from tagflow import Exchange, TagflowError

from rig import Cluster, finish

here, there = Pipe()


def task(number):
    there.send(number)
    there.recv()
    return [b"piece"] * 4


def operate():
    drain = lambda: "--control" in sys.argv or c.call(3, "PUT", "/v1/host/drain")
    for step in drain, lambda: c.stop(3), lambda: c.start(3):
        here.recv()
        step()
        here.send(None)
    threading.Event().wait()


with Cluster(5) as c:
    c.boot()
    os.environ["TAGFLOW_SOCKET"] = c.home(0) + "/api.sock"
    threading.Thread(target=operate, daemon=True).start()
    with ProcessPoolExecutor(1) as pool:
        try:
            got = Exchange(3, 4).run(task, pool, timeout=40).state
        except TagflowError as error:
            got = f"{type(error).__name__}: {error}"
finish(got == "complete", f"the shuffle gives {got}")
