#!/usr/bin/env python3
"""Pausing a host may cost time, never a right answer. 400 tells a client to fix its request, so none repeats it.

A daemon is paused for 31 s while Python sends it a large, sound manifest as fast as it is taken. With `--control`, for 3 s."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Extent, Flow

with Cluster(2) as c, ThreadPoolExecutor(1) as pool:
    c.boot()
    client, daemon = Client(c.home(0) + "/api.sock", patience=120), c.daemons[0]
    path = c.file("/".join(["d" * 200] * 10), b"rows")
    flow = Flow(0, 1, extents=[Extent(path, 0, 4)] * 15_000)

    def taken():
        return int(open("/proc/%d/io" % daemon.pid).read().split()[1])

    before = taken()
    call = pool.submit(client.submit, client.new_id(), [flow])
    while taken() < before + MIB:
        pass
    daemon.send_signal(signal.SIGSTOP)
    assert taken() < before + 25 * MIB, "the pause came too late"
    time.sleep(3 if "--control" in sys.argv else 31)
    daemon.send_signal(signal.SIGCONT)
    error = call.exception()
finish(not error, "the submission gave %s" % (error or call.result().state))
