#!/usr/bin/env python3
"""A refusal is a `RefusedError` whose `problem` has the code and the cause. Errors are JSON.

A Python client whose token has been replaced adds a batch of 10,000 flows. The daemon refuses it without reading the body, and closes.
`--control` sends ten flows."""

import sys
import time

from rig import Cluster, finish, new_id

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, RefusedError, TagflowError

with Cluster(3) as c:
    c.boot(
        lambda host, text: (
            text + '\n[[tenants]]\nname = "etl"\ntoken = "the-new-token-0123456789"\n'
        )
    )
    flows = [
        Flow(0, 1, "%s/part-%d" % (c.root, number))
        for number in range(10 if "--control" in sys.argv else 10_000)
    ]
    start = time.time()
    try:
        Client(c.home(0) + "/api.sock", token="the-old-token-0123456789").add(
            new_id(), 0, flows
        )
    except TagflowError as error:
        raised = error
finish(
    isinstance(raised, RefusedError),
    "after %.0f s it raised %s: %s"
    % (time.time() - start, type(raised).__name__, str(raised).split(": ")[-1]),
)
