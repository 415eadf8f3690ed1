#!/usr/bin/env python3
"""A daemon's restart makes a Dask query with a single shuffle repeat some rows and drop others, with no error.

Promise (clients/python/README.md): "Queries need no change, and partitions have the same rows". The page knows that
"running the maps again could repeat some rows and drop others", and takes that to be safe until a partition is read.

Steps: 60,000 rows get a random number. Those under 0.8 are shuffled for training, the rest are kept for testing, and
both sets are computed together. During the last map one daemon is killed, and it is started again 8 s later.
Expected: each row in exactly one set, or an error. Stock Dask does not see this fault at all.
Came: the fallback draws the numbers again for the training set alone. Some rows are in both sets, and some in neither.

--control leaves the daemons alone.
"""

import os
import sys
import time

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

    def draw(frame, partition_info=None):
        """Partition 0 is the straggler."""
        from distributed import get_worker

        with open(f"{marks}/{partition_info['number']}", "w") as mark:
            mark.write(get_worker().name)
        while partition_info["number"] == 0 and not os.path.exists(marks + "/go"):
            time.sleep(0.05)
        return frame.assign(luck=np.random.default_rng().random(len(frame)))

    with Dask(c, [0, 1, 2]) as d:
        rows = pd.DataFrame({"id": range(ROWS), "key": np.arange(ROWS) % 100})
        drawn = dd.from_pandas(rows, 6).map_partitions(draw, meta=rows.assign(luck=0.0))
        train, test = drawn[drawn.luck < 0.8].shuffle("key"), drawn[drawn.luck >= 0.8]
        future = d.client.compute(dd.concat([train, test]))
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
            got = future.result(90)
        except Exception as error:
            honest = KILL and not isinstance(error, TimeoutError)
            finish(honest, f"the query gives {error!r}")
        for event in d.events():
            print(event)
        dropped, repeated = ROWS - got.id.nunique(), len(got) - got.id.nunique()
finish(
    not (dropped or repeated),
    f"of {ROWS} rows, {dropped} are in neither set and {repeated} are in both",
)
