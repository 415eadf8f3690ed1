#!/usr/bin/env python3
"""An operator's release of a Dask shuffle's coflow fails the query, as the fallback's files are swept.

Promise (clients/python/README.md): "If Tagflow fails a shuffle ... readers fetch their pieces from the maps' files".
Steps: while the last map of a shuffle runs, an operator runs `tagflow release` on its coflow. No partition has been read.
Expected: every row once. Came: the query fails.

--control runs `tagflow cancel` instead.
"""

import glob
import os
import subprocess
import sys
import time

import dask.dataframe as dd
import numpy as np
import pandas as pd

from rig import BINARY, Cluster, finish
from rigs.dask_cluster import Dask, until

ROWS, VERB = 60_000, "cancel" if "--control" in sys.argv else "release"

with Cluster(3) as c:
    c.boot()
    gate = c.dir + "/go"

    def straggle(frame, partition_info=None):
        while partition_info["number"] == 0 and not os.path.exists(gate):
            time.sleep(0.05)
        return frame

    def files():
        return len(glob.glob(c.root + "/tagflow.*/*.index"))

    with Dask(c, [0, 1, 2]) as d:
        rows = pd.DataFrame({"id": range(ROWS), "key": np.arange(ROWS) % 100})
        query = (
            dd.from_pandas(rows, 6).map_partitions(straggle, meta=rows).shuffle("key")
        )
        future = d.client.compute(query)
        until(lambda: files() == 5)
        time.sleep(1)
        env = os.environ | {"TAGFLOW_SOCKET": c.home(0) + "/api.sock"}
        subprocess.run([BINARY, VERB, d.events()[0]["coflow"]], env=env, check=False)
        time.sleep(5)
        print(files(), "of 5 maps still have their files")
        open(gate, "w").close()
        start = time.time()
        try:
            got = future.result(230)
        except Exception as error:
            finish(
                False,
                f"after {time.time() - start:.0f} s the query gives {error!r}, from {error.__cause__!r}",
            )
finish(sorted(got.id) == list(range(ROWS)), f"{len(got)} of {ROWS} rows came")
