#!/usr/bin/env python3
"""A Dask query hangs or fails, and does not fall back, if its workers' daemons belong to two clusters.

Promise (I41): Dask's own shuffle is used if Tagflow cannot carry one, and the reason is logged.

Steps: each of two workers has a healthy daemon, of another Tagflow cluster. A dataframe of one partition is shuffled into four.
Expected: all rows, by a fallback.
Came: the worker that ran no map opens the coflow anew in its own cluster, and waits for ever for its verdict.

--control puts both daemons in one cluster.
"""

import sys

import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

with Cluster(2) as c, Cluster(2) as other:
    c.boot()
    other.boot()
    with Dask(c, [0]) as d:
        d.cluster = c if "--control" in sys.argv else other
        d.start(1)
        d.client.wait_for_workers(2, 90)
        hosts = lambda dask_scheduler: {
            w.metrics.get("tagflow_host") for w in dask_scheduler.workers.values()
        }
        until(lambda: None not in d.client.run_on_scheduler(hosts))
        frame = dd.from_pandas(pd.DataFrame({"key": range(1000)}), npartitions=1)
        try:
            got = sum(
                map(
                    len,
                    d.partitions(
                        frame.shuffle("key", npartitions=4, shuffle_method="p2p"), 75
                    ),
                )
            )
        except Exception as error:
            got = repr(error)
        reasons = [event["fallback"] for event in d.events() if "fallback" in event]
finish(got == 1000, f"of 1000 rows the query gives {got}; the reasons are {reasons}")
