#!/usr/bin/env python3
"""clients/python/README.md: each partition gets every map's piece once.

Steps: a shuffle has 4 maps and 2 partitions. A reader opens it by its ID with the two counts swapped.
Expected: an error, as for any other wrong count.
With --control the reader says 2 maps and 2 partitions.
"""

import sys

from tagflow import Client, Exchange

from rig import Cluster, finish

with Cluster(2) as c:
    c.boot()
    client = Client(c.home(0) + "/api.sock")
    with Exchange(4, 2, client=client) as shuffle:
        shuffle.run(lambda number: [b"%d" % number] * 2, timeout=60)
        partitions = 2 if "--control" in sys.argv else 4
        try:
            got = Exchange(2, partitions, client=client, coflow=shuffle.coflow).read(0)
        except ValueError as error:
            got = error
finish(isinstance(got, ValueError) or len(got) == 4, f"4 pieces came as {got}")
