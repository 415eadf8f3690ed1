#!/usr/bin/env python3
"""A read waits until its flow is saved, and no longer. Python's `read_many` keeps a saved flow of no bytes back until the
next flow is saved too, which is for ever if the reader is to make that one's late source. `--control` gives it one byte."""

import sys
import threading

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, FlowRange

with Cluster(2) as c:
    c.boot()
    client = Client(c.home(1) + "/api.sock")
    data, coflow = b"x" * ("--control" in sys.argv), client.new_id()
    late = Flow(0, 1, c.root + "/late", late=True)
    client.submit(coflow, [Flow(0, 1, c.file("a", data)), late])
    assert client.read(coflow, 0) == data
    got, flows = [], client.read_many(coflow, FlowRange(0, 2))
    reader = threading.Thread(target=lambda: got.append(next(flows)), daemon=True)
    reader.start()
    reader.join(5)
    finish(got == [data], "in 5 s, read_many gave %s of a flow that is saved" % got)
