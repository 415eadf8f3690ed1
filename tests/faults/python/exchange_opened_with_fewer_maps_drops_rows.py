#!/usr/bin/env python3
"""clients/python/README.md: `read` gives a partition "as each map's bytes".

Steps: one process finishes a shuffle of four maps. A reader opens it by its `coflow`, and gives two as the count of maps.
Expected: an error, since the coflow's status shows twice as many flows.
With --control the reader gives the right count.
"""

import sys

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

with Cluster(3) as c:
    c.boot()
    owner, reader = (Client(c.home(host) + "/api.sock") for host in (0, 1))
    with Exchange(4, 2, client=owner) as shuffle:
        shuffle.run(lambda number: [b"%d/%d" % (number, p) for p in range(2)])
        maps = 4 if "--control" in sys.argv else 2
        try:
            got = Exchange(maps, 2, client=reader, coflow=shuffle.coflow).read(0)
        except (TagflowError, ValueError) as error:
            got = error
finish(
    isinstance(got, Exception) or len(got) == 4, f"of four pieces, the reader got {got}"
)
