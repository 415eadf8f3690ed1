#!/usr/bin/env python3
"""A flow that was saved and read must not complete with other bytes. Before the verdict, a host that sends to itself
comes back with an empty disk, and the source has been written again (not with `--control`)."""

import os
import shutil
import sys

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    path = c.file("a", b"A" * 1000)
    url, _, _ = c.submit(2, {"open": True})
    assert (
        c.call(
            2,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 1, "to": 1, "path": path}]},
        )[0]
        == 200
    )
    status, first = c.call(1, "GET", url + "/flows/0/0")
    assert status == 200
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    if "--control" not in sys.argv:
        os.rename(c.file("new", b"B" * 1000), path)
    c.start(1)
    c.call(2, "POST", url + "/seal")
    end, (status, second) = c.outcome(2, url, 20), c.call(1, "GET", url + "/flows/0/0")
finish(
    status != 200 or second == first,
    "the flow read as %r, and with the coflow %s reads as %r"
    % (first[:3], end, second[:3] if status == 200 else second),
)
