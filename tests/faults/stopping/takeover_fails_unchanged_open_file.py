#!/usr/bin/env python3
"""Killing or restarting a host may cost time, never a right answer, and a source that "is not quiet at first" is read twice and sent.

The producer still has its finished file open, and never writes to it again. The host that admitted the open coflow dies: it neither sends nor receives.
The file is then added as a batch, and the coflow must complete. The host timeout is 5 s. With `--down` the sender is restarting during a plain submission
instead, and with `--late` it restarts before a late source appears. With `--control` no host dies."""

import os
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        )
    )
    time.sleep(2)
    path = c.file("spill", os.urandom(MIB))
    flow = {"from": 0, "to": 1, "path": path}
    with open(path, "r+b"):
        if "--down" in sys.argv:
            c.kill(0)
            url = c.submit(2, {"flows": [flow]})[0]
            c.start(0)
        elif "--late" in sys.argv:
            url = c.submit(2, {"flows": [dict(flow, path=path + ".done", late=True)]})[
                0
            ]
            c.kill(0)
            c.start(0)
            time.sleep(2)
            os.rename(path, path + ".done")
        else:
            url = c.submit(2, {"open": True})[0]
            if "--control" not in sys.argv:
                c.kill(2)
            c.call(3, "PUT", url + "/batches/0", {"flows": [flow]})
            c.call(3, "POST", url + "/seal")
        status = c.call(3, "GET", url + "?wait_ms=20000")[1]
finish(
    status.get("state") == "complete",
    "the coflow is %s %s" % (status.get("state"), status.get("failure", "")),
)
