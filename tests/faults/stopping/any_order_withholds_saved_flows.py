#!/usr/bin/env python3
"""A read of many, up to 1,048,576 flows, gives them "as saved" with `any_order`. A reducer asks for the flows of 2,000 maps.
The first 1,100 are late (with `--control`, the first 1,000), and all the others are saved. It must get those at once."""

import sys

from rig import Cluster, finish

MAPS, LATE = 2_000, 1_000 if "--control" in sys.argv else 1_100
with Cluster(3) as c:
    c.boot()
    done = c.file("done", b"x" * 100)
    senders = [
        {"host": 0, "path": "%s/map-%d" % (c.root, n), "late": True}
        if n < LATE
        else {"host": 0, "path": done}
        for n in range(MAPS)
    ]
    url, status, _ = c.submit(
        2, {"shuffles": [{"senders": senders, "receivers": [{"host": 1}]}]}
    )
    assert status == 200
    assert (
        c.call(
            1, "POST", url + "/read", {"flows": [{"index": LATE, "count": MAPS - LATE}]}
        )[0]
        == 200
    )
    got = 0
    try:
        answer = c.request(
            1,
            "POST",
            url + "/read",
            {"flows": [{"index": 0, "count": MAPS}], "any_order": True},
            timeout=15,
        )
        while got < MAPS - LATE and len(answer.read(116)) == 116:
            got += 1
    except TimeoutError:
        pass
finish(
    got == MAPS - LATE,
    "in 15 s the reader got %d of the %d flows that are saved" % (got, MAPS - LATE),
)
