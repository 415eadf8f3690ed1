#!/usr/bin/env python3
# Expected to fail
"""A read renews the lease for as long as it lasts, but Python's does so from a thread once its connection has broken.

The daemon is restarted, and the consumer then spends 12 s in one call that keeps the interpreter's lock, as a large `sorted` or
`json.loads` does. With `--control` the call gives the lock up."""

import ctypes
import os
import sys

from rig import MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, TagflowError

with Cluster(4) as c:
    c.boot()
    client, data = Client(c.home(1) + "/api.sock"), os.urandom(8 * MIB)
    coflow = client.new_id()
    client.submit(coflow, [Flow(0, 1, c.file("a", data))], lease_ms=2000)
    client.wait(coflow)
    stream = client.stream(coflow, 0)
    first = next(stream)
    c.kill(1)
    c.start(1)
    (ctypes.CDLL if "--control" in sys.argv else ctypes.PyDLL)(None).sleep(12)
    try:
        end = first + b"".join(stream) == data
    except TagflowError as error:
        end = str(error)
finish(end is True, f"after 12 s of work the stream gave {end}")
