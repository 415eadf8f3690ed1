#!/usr/bin/env python3
"""clients/python/README.md: "partitions have the same rows" as on stock Dask.

Steps: a column is declared Int64, and holds IDs over 2**53. In the first partition it is all None, and so of objects.
Expected: the IDs keep their digits.
With --control the first partition is Int64 too. --stock runs stock Dask.
"""

import sys

import dask
import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask

FIRST, RUNS = "Int64" if "--control" in sys.argv else object, 20


def part(number):
    values = [2**60 + number] * 2 if number else [None] * 2
    return pd.DataFrame(
        {"key": 0, "n": pd.Series(values, dtype="Int64" if number else FIRST)}
    )


with Cluster(2) as c, dask.config.set({"dataframe.convert-string": False}):
    c.boot()
    with Dask(c, [0, 1], plugin="--stock" not in sys.argv) as d:
        wrong = 0
        for run in range(RUNS):
            parts = dd.from_map(
                part, range(4), meta=part(1), enforce_metadata=False, label=f"run{run}"
            )
            got = pd.concat(it for it in d.partitions(parts.shuffle("key")) if len(it))
            wrong += {int(it) - 2**60 for it in got.n.dropna()} != {1, 2, 3}
finish(not wrong, f"the IDs were rounded in {wrong} of {RUNS} runs")
