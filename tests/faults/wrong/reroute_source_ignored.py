#!/usr/bin/env python3
"""A reroute that is answered with a status is chosen, and "a complete coflow has the stand-in's bytes". Host 3 is dead, and
all its entries move to host 5 (not with `--control`), which has an earlier attempt's file of that name. A second reroute, under its own number, names the
files that the entry has on host 5. It must be refused, or else those files must be sent."""

import sys

from rig import UNBOUND, Cluster, finish

with Cluster(6) as c:
    c.boot()
    c.kill(3)
    url, _, _ = c.submit(0, {"open": True})
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0" + UNBOUND,
            {"flows": [{"from": 3, "to": 1, "path": c.file("map", b"first attempt")}]},
        )[0]
        == 202
    )
    if "--control" not in sys.argv:
        assert (
            c.call(
                0,
                "PUT",
                url + "/reroutes/0",
                {"senders": [{"from": 3, "to": 5, "late": True}]},
            )[0]
            == 200
        )
    move = {
        "from": 3,
        "to": 5,
        "flow": 0,
        "source": {"path": c.file("map-b", b"second attempt")},
    }
    status = c.call(0, "PUT", url + "/reroutes/1", {"senders": [move]})[0]
    c.call(0, "POST", url + "/seal")
    end, data = c.outcome(0, url, 10), c.call(1, "GET", url + "/flows/0/0")[1]
finish(
    status != 200 or data == b"second attempt",
    "the reroute got HTTP %d, the coflow is %s, and the flow reads %r"
    % (status, end, data),
)
