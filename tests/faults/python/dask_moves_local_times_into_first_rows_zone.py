#!/usr/bin/env python3
"""clients/python/README.md: under Dask, "every value comes back as it was".

Steps: each sale has its shop's local time, with that shop's offset, as `datetime.fromisoformat` gives it. Half are in
Tokyo and half in New York, all late on 1 March. The sales are sorted, and then counted by their local date.
Expected: the counts that pandas gives.
With --control all the shops are in New York. --stock runs stock Dask.
"""

import sys
from collections import Counter
from datetime import datetime

import dask.dataframe as dd
import pandas as pd

from rigs.dask_cluster import judge_query

CONTROL = "--control" in sys.argv

offsets = ["-05:00" if CONTROL else "+09:00", "-05:00"] * 200
times = [datetime.fromisoformat("2024-03-01T23:30" + it) for it in offsets]
sales = pd.DataFrame({"id": range(400, 0, -1), "at": pd.Series(times, dtype=object)})


def by_date(rows):
    return dict(Counter(str(it.date()) for it in rows["at"]))


judge_query(
    lambda: dd.from_pandas(sales, npartitions=4).sort_values("id"),
    lambda partitions: by_date(pd.concat(partitions)),
    by_date(sales),
)
