#!/usr/bin/env python3
"""The read that finds a flow lost gives `data_lost` for the sound flows that were asked for before it.

Promise (api.md; I10, B18): flows come in the order asked, and one that cannot be read has an error in its own frame.

Five small flows are saved, their sources are deleted, and one bit of the last flips. Python's `read_many` should give four flows
and then raise. With `--control` a read of that flow alone finds the damage first.
"""

import os

import tagflow

from rig import Cluster, finish
from rigs.open_coflows import CONTROL, flip

with Cluster(2) as c:
    c.boot()
    data = [os.urandom(20_000) for _ in range(5)]
    flows = [
        {"from": 0, "to": 1, "path": c.file(str(n), it)} for n, it in enumerate(data)
    ]
    url = c.submit(0, {"flows": flows})[0]
    assert c.outcome(0, url, 30) == "complete"
    for flow in flows:
        os.unlink(flow["path"])
    c.stop(1)
    c.start(1)
    flip(c, 1, data[4])
    if CONTROL:
        assert c.call(1, "GET", url + "/flows/0/4")[1]["code"] == "data_lost"
    got, client = [], tagflow.Client(c.home(1) + "/api.sock")
    try:
        got.extend(client.read_many(url.split("/")[-1], tagflow.FlowRange(0, 5)))
    except tagflow.DataLostError:
        pass
    alone = c.check(1, url, data[0])
finish(
    got == data[:4],
    f"data_lost comes in place of flow {len(got)}, and flow 0 alone reads {alone}",
)
