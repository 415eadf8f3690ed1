#!/usr/bin/env python3
"""A daemon's restart makes a Dask query with two shuffles repeat some rows and drop others, with no error.

Promise (clients/python/README.md): "Queries need no change, and partitions have the same rows", and "Once a
partition has been read there is no such fallback, since running the maps again could repeat some rows and drop others."

Steps: 60,000 rows are dealt out at random (a shuffle on a random salt), go through a step that is slow for one
partition, and are shuffled by key. Every partition of the first shuffle has been read. While the slow partition is at
work, one daemon is killed, and it is started again 8 s later. No Dask process dies.
Expected: each row once, or an error. Stock Dask does not see this fault at all.
Came: the second shuffle falls back. That runs the first shuffle's maps again, for some of its partitions only.

With --full there is no fault at all: the slow step makes its rows so wide that the second shuffle passes
`storage.max_bytes`. --control leaves the daemons alone.
"""

import os
import sys
import time

import dask.dataframe as dd
import numpy as np
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

ROWS = 60_000
FULL = "--full" in sys.argv and "--control" not in sys.argv
KILL = not FULL and "--control" not in sys.argv

with Cluster(3) as c:
    c.boot(
        lambda _, text: text.replace("[storage]", "[storage]\nmax_bytes = 100000000")
    )
    marks = c.dir + "/marks"
    os.mkdir(marks)

    def salt(frame):
        return frame.assign(salt=np.random.default_rng().integers(0, 1000, len(frame)))

    def work(frame, partition_info=None):
        """Partition 0 is the straggler."""
        from distributed import get_worker

        with open(f"{marks}/{partition_info['number']}", "w") as mark:
            mark.write(get_worker().name)
        while partition_info["number"] == 0 and not os.path.exists(marks + "/go"):
            time.sleep(0.05)
        is_wide = FULL and partition_info["number"] == 0
        return frame.assign(text="x" * (35_000 if is_wide else 1))

    with Dask(c, [0, 1, 2]) as d:
        rows = pd.DataFrame({"id": range(ROWS), "key": np.arange(ROWS) % 100})
        dealt = dd.from_pandas(rows, 6).map_partitions(salt).shuffle("salt")
        worked = dealt.map_partitions(work, meta=dealt._meta.assign(text="x"))
        query = worked.shuffle("key").map_partitions(lambda frame: frame[["id"]])
        future = d.client.compute(query)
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
            honest = "--control" not in sys.argv and not isinstance(error, TimeoutError)
            finish(honest, f"the query gives {error!r}")
        for event in d.events():
            print(event)
        dropped, repeated = ROWS - got.id.nunique(), len(got) - got.id.nunique()
        workers = len(d.client.nthreads())
finish(
    not (dropped or repeated),
    f"of {ROWS} rows, {dropped} are missing and {repeated} came twice; {workers} of 3 workers are alive",
)
