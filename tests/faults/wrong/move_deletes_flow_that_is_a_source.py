#!/usr/bin/env python3
"""A saved flow is still sent after it has been moved off its sender, and a source that waits for one holds no lease."""

import os

from addressed import Site
from pool import until
from rig import MIB, finish
from streams import Stream

with Site(5) as c:
    c.found()
    kept, sent, data = Stream(c), Stream(c), os.urandom(5 * MIB)
    [path] = kept.call("PUT", "/batches/0/bytes", data, host=3)["paths"]
    sent.add(0, [(3, 4, path)])
    assert kept.finish() == "complete" and sent.fate(0) == "saved"
    c.kill(4)
    c.wipe(4)
    c.call(3, "PUT", "/v1/host/drain?move=true")
    assert until(lambda: kept.read(3, 0) == "wrong_host", 30)
    c.start(4)
    c.settled()
    got = [sent.read(4, 0) == data, sent.finish()]

    idle = Stream(c, lease_ms=1000)
    paths = [c.root + "/never"] + [
        f"tagflow:flow/{idle.url[-36:]}/{n}/0" for n in range(2)
    ]
    flows = [{"from": 1, "to": 1, "path": it, "late": True} for it in paths]
    assert idle.call("PUT", "/batches/0", {"flows": flows})["flows"] == 3
    got += [
        bool(
            until(
                lambda: idle.url[-36:] not in str(c.call(1, "GET", "/v1/coflows")), 30
            )
        )
    ]
finish(got == [True, "complete", True], f"the steps gave {got}")
