#!/usr/bin/env python3
"""clients/python/README.md: under Dask, "every value comes back as it was".

Steps: sales are counted by month, with `value_counts` on a column of periods. Then a column of 365 days,
as categories of periods, goes through a shuffle.
Expected: the months and days are still periods.
With --control they are timestamps. --stock runs stock Dask.
"""

import sys

import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask

days = pd.period_range("2023-01-01", periods=365, freq="D").repeat(4)
months = days.asfreq("M")
if "--control" in sys.argv:
    days, months = days.to_timestamp(), months.to_timestamp()
sales = pd.DataFrame({"id": range(len(days)), "month": months})
sales["day"] = pd.Categorical(days)


def by_month(rows):
    got = rows[["month"]].month.value_counts().compute().sort_index()
    return list(got.items()), list(sales.month.value_counts().sort_index().items())


def by_id(rows):
    got = pd.concat(d.partitions(rows[["id", "day"]].shuffle("id")))
    return list(got.sort_values("id").day), list(sales.day)


wrong = []
with Cluster(2) as c:
    c.boot()
    with Dask(c, [0, 1], plugin="--stock" not in sys.argv) as d:
        for column, query in ("month", by_month), ("day", by_id):
            got, wanted = query(dd.from_pandas(sales, npartitions=4))
            if got != wanted:
                wrong.append(f"{column} {wanted[0]!r} became {got[0]!r}")
finish(not wrong, "; ".join(wrong) or "no value changed in silence")
