#!/usr/bin/env python3
"""With the plug-in, any user of a worker's host can read a query's rows, though the query has a `TAGFLOW_KEY`.

Promise (docs/api.md): a key "ties a coflow to one application, so that only calls with the same tenant and key may use
it". clients/python/README.md offers that key for Dask, and does not say that the rows are left open beside it.

Steps: the host's root is shared, like /tmp, and the umask is the usual 022. While a shuffle is under way, the user
`nobody` searches all of the cluster's and Dask's directories for a value of the dataframe.
Expected: nothing, as with stock Dask, whose scratch directories have mode 0700.
Came: the maps' files have mode 0644, in a directory of mode 0755.

--control is stock Dask.
"""

import os
import subprocess
import sys
import time

import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

SECRET = "card-" + os.urandom(8).hex()
os.environ["TAGFLOW_KEY"] = os.urandom(16).hex()
os.umask(0o022)


def found(**user):
    words = ["grep", "-rls", "-D", "skip", "--exclude-dir=data", SECRET, c.dir]
    return subprocess.run(
        words, capture_output=True, check=False, **user
    ).stdout.split()


with Cluster(2) as c:
    os.chmod(c.dir, 0o755)
    os.chmod(c.root, 0o1777)
    c.boot()
    go = c.dir + "/go"

    def work(frame, partition_info=None):
        while partition_info["number"] == 0 and not os.path.exists(go):
            time.sleep(0.05)
        return frame

    with Dask(c, [0, 1], plugin="--control" not in sys.argv) as d:
        rows = pd.DataFrame({"id": range(6000), "card": SECRET})
        frame = dd.from_pandas(rows, 6)
        query = frame.map_partitions(work, meta=frame._meta).shuffle("id")
        future = d.client.compute(query)
        until(found)
        time.sleep(2)
        all_files, open_files = found(), found(user=65534, group=65534, extra_groups=[])
        open(go, "w").close()
        assert len(future.result(60)) == 6000
finish(
    not open_files,
    f"another user can read {len(open_files)} of the {len(all_files)} files that have the rows",
)
