#!/usr/bin/env python3
# Expected to fail
"""A forked child's first call hangs for ever, past its timeout, if a thread of its parent was finding the daemon.

Promise (clients/python/README.md): "Threads may share it, and it may be pickled or used after a fork", and a call
raises `TimeoutError` once its `timeout` has passed. The package supports Python 3.10 and 3.11, where this shows.

Steps: a thread makes a plain `Client()` for each call, as the Dask plug-in's probe and every unpickled `Exchange` do.
The main thread forks 100 children. Each makes one call with a timeout of 5 s.
Expected: all end.
Came: some wait for ever for the lock of `functools.cached_property`, which the fork copied while it was held.

--control starts no thread.
"""

import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time

from rig import BINARY, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client


def call():
    with Client() as client:
        client.host(timeout=5)


def work():
    while not done.is_set():
        call()


os.environ.pop("TAGFLOW_SOCKET", None)
os.environ["TAGFLOW_CLUSTER"] = name = "fork-" + os.urandom(4).hex()
cluster = [BINARY, "cluster", "--name", name]
start = [*cluster, "start", "--hosts", "2", "--root", tempfile.mkdtemp()]
subprocess.run(start, check=True, capture_output=True)
try:
    done = threading.Event()
    if "--control" in sys.argv:
        done.set()
    thread = threading.Thread(target=work)
    call()
    thread.start()
    children = []
    for _ in range(100):
        children.append(multiprocessing.get_context("fork").Process(target=call))
        children[-1].start()
        time.sleep(0.01)
    done.set()
    thread.join()
    end = time.time() + 20
    for child in children:
        child.join(max(end - time.time(), 0))
    hung = [child for child in children if child.is_alive()]
    for child in hung:
        child.kill()
finally:
    subprocess.run([*cluster, "stop"], check=False, capture_output=True)
finish(not hung, f"{len(hung)} of 100 children still hang after 20 s")
