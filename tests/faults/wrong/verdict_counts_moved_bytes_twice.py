#!/usr/bin/env python3
"""A status has true counts. Host 1 sends one flow and has saved another, which is rerouted to host 2 (not with `--control`).
The complete coflow's `bytes_saved` must equal its `bytes`."""

import sys

from rig import Cluster, finish

ends = []
with Cluster(6) as c:
    c.boot()
    flow = {"from": 0, "to": 1, "path": c.file("a", b"a" * 1000), "bytes": 1000}
    for _ in range(10):
        url, _, _ = c.submit(4, {"open": True})
        assert (
            c.call(
                4,
                "PUT",
                url + "/batches/0",
                {"flows": [{**flow, "from": 1, "to": 3}, flow]},
            )[0]
            == 200
        )
        assert (
            c.call(3, "GET", url + "/flows/0/0")[0]
            == c.call(1, "GET", url + "/flows/0/1")[0]
            == 200
        )
        if "--control" not in sys.argv:
            assert (
                c.call(
                    4,
                    "PUT",
                    url + "/reroutes/0",
                    {"receivers": [{"from": 1, "to": 2, "flow": 1}]},
                )[0]
                == 200
            )
        status = c.call(4, "POST", url + "/seal?wait_ms=10000")[1]
        ends.append((status["state"], status["bytes_saved"], status["bytes"]))
finish(
    set(ends) == {("complete", 2000, 2000)},
    "state, bytes_saved and bytes were %s" % sorted(set(ends)),
)
