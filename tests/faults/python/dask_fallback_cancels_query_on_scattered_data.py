#!/usr/bin/env python3
"""A daemon's restart cancels a Dask query whose input was scattered, and loses its persisted dataframe.

Promise (clients/python/README.md): "Queries need no change". A shuffle "starts again on [Dask's own] if Tagflow fails
it, or a daemon is away for a few seconds. The scheduler's log and `client.get_events("tagflow")` give the reason."

Steps: `frame = dd.from_delayed(client.scatter(parts))`, and then `frame = frame.shuffle("key").persist()`. During the
last map one daemon is killed, and it is started again 8 s later. No Dask process dies.
Expected: all rows, as on stock Dask. Five of the six maps are saved in Tagflow, and the sixth is in memory.
Came: the fallback releases the coflow and asks for inputs that Dask has dropped. The query is cancelled, with no event.

--control leaves the daemons alone.
"""

import gc
import os
import sys
import time
from concurrent.futures import CancelledError

import dask.dataframe as dd
import numpy as np
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

ROWS, KILL = 60_000, "--control" not in sys.argv

with Cluster(3) as c:
    c.boot()
    marks = c.dir + "/marks"
    os.mkdir(marks)

    def work(frame, partition_info=None):
        """Partition 0 is the straggler."""
        from distributed import get_worker

        with open(f"{marks}/{partition_info['number']}", "w") as mark:
            mark.write(get_worker().name)
        while partition_info["number"] == 0 and not os.path.exists(marks + "/go"):
            time.sleep(0.05)
        return frame

    with Dask(c, [0, 1, 2]) as d:
        rows = pd.DataFrame({"id": range(ROWS), "key": np.arange(ROWS) % 100})
        parts = [rows.iloc[n::6] for n in range(6)]
        frame = dd.from_delayed(d.client.scatter(parts), meta=rows.iloc[:0])
        frame = frame.map_partitions(work, meta=frame._meta).shuffle("key").persist()
        gc.collect()
        until(lambda: len(os.listdir(marks)) == 6)
        time.sleep(2)
        host = int(open(marks + "/0").read()[1:])
        if KILL:
            c.kill(host)
        open(marks + "/go", "w").close()
        if KILL:
            time.sleep(8)
            c.start(host)
        try:
            got = d.client.compute(frame).result(60).id.nunique()
        except (CancelledError, Exception) as error:
            got = repr(error)
        reasons = [event["fallback"] for event in d.events() if "fallback" in event]
finish(got == ROWS, f"of {ROWS} rows the query gives {got}; the reasons are {reasons}")
