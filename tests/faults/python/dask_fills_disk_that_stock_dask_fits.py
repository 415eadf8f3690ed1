#!/usr/bin/env python3
"""A Dask query that fits its machine's disk on stock Dask also does under the plug-in.

Promise (clients/python/README.md): "Queries need no change", and "If Tagflow fails a shuffle ... readers fetch
their pieces from the maps' files".
Steps: one disk of 2 GiB has the stores, the root and Dask's own directory, as on a machine with one disk.
A shuffle has 1.2 GiB of rows.
Expected: every row, as stock Dask gives. The maps' files alone fit, and the fallback needs nothing else.

--stock runs it with no plug-in. --control shuffles a third as much.
"""

import os
import subprocess
import sys
import tempfile
import time

import dask.dataframe as dd
import numpy as np
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask

MAPS, ROWS = 16 if "--control" in sys.argv else 48, 1_680_000

image, tempfile.tempdir = tempfile.mkstemp()[1], tempfile.mkdtemp()
os.truncate(image, 2 << 30)
subprocess.run(["mkfs.ext4", "-qm0", image], check=True)
subprocess.run(["mount", "-o", "loop", image, tempfile.tempdir], check=True)


def part(number):
    ids = np.arange(ROWS) + number * ROWS
    return pd.DataFrame({"key": ids}, index=ids)


with Cluster(2) as c:
    c.boot(lambda _, text: text.replace("gbps = 1", "gbps = 10"))
    with Dask(c, [0, 1], plugin="--stock" not in sys.argv, threads=1) as d:
        rows = dd.from_map(part, range(MAPS), meta=part(0)[:0]).shuffle(
            "key", shuffle_method="p2p"
        )
        counts = rows.map_partitions(
            lambda frame: pd.Series([(frame.key == frame.index).sum()]),
            meta=(None, "int64"),
        )
        future, end, after = d.client.compute(counts), time.monotonic() + 200, []
        while not future.done() and time.monotonic() < end:
            if len(d.events()) > 1:
                after.append(
                    sum(
                        c.call(host, "GET", "/v1/host")[1]["stored_bytes"]
                        for host in range(2)
                    )
                    >> 20
                )
            time.sleep(0.2)
        print("MiB in the stores after the fallback:", after)
        try:
            got = future.result(1).sum()
        except Exception as error:
            got = f"{error!r}, from {error.__cause__!r}"
        for event in d.events()[1:]:
            print(event["fallback"].replace(c.dir, ""))
finish(got == MAPS * ROWS, f"a query of {MAPS * ROWS} rows gives {got}")
