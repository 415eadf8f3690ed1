#!/usr/bin/env python3
"""A host starts to drain after an `Exchange` has chosen it, and before the first map names it. The shuffle should use
other hosts. The host would refuse that batch, which fails the coflow. `--control` drains no host."""

import sys

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    shuffle = Exchange(1, 4, client=Client(c.home(0) + "/api.sock"))

    def task(_number):
        if "--control" not in sys.argv:
            assert c.call(3, "PUT", "/v1/host/drain")[0] < 300
        return [b"piece"] * 4

    try:
        got = shuffle.run(task, timeout=30).state
    except TagflowError as error:
        got = repr(error)
finish(got == "complete", f"the shuffle gives {got}")
