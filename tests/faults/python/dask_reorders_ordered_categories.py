#!/usr/bin/env python3
"""clients/python/README.md: "every partition keeps them all, in their order", of a column's categories.

Steps: grades of 1 to 3 become ordered categories, so each map has those that it meets, in rising order. The first map
has no 2. The rows are shuffled by pupil, and each partition gives its pupils' highest grades.
Expected: 3 for each pupil.
With --control the categories are listed beforehand. --stock runs stock Dask.
"""

import sys

import dask.dataframe as dd
import pandas as pd

from rigs.dask_cluster import judge_query

CONTROL = "--control" in sys.argv

grades = [1] * 10 + [3] * 10 + [1] * 5 + [2] * 10 + [3] * 5
marks = pd.DataFrame({"pupil": list(range(5)) * 8, "grade": grades})
kind = pd.CategoricalDtype([1, 2, 3] if CONTROL else None, ordered=True)


def highest(partitions):
    best = [it.groupby("pupil").grade.max() for it in partitions if len(it)]
    return dict(sorted(pair for it in best for pair in it.items()))


judge_query(
    lambda: (
        dd.from_pandas(marks, npartitions=2).astype({"grade": kind}).shuffle("pupil")
    ),
    highest,
    highest([marks.astype({"grade": kind})]),
)
