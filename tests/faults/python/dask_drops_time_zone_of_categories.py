#!/usr/bin/env python3
"""clients/python/README.md: under Dask, "every value comes back as it was".

Steps: each sale has its day as local midnight in Tokyo, stored as a category. The sales are sorted, and then
summed by the date of that day.
Expected: the sums that pandas gives.
With --control the column is not of categories. --stock runs stock Dask.
"""

import sys

import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask

days = pd.date_range("2024-03-01", periods=3, tz="Asia/Tokyo")[[0, 1, 2] * 100]
sales = pd.DataFrame({"id": range(300, 0, -1), "day": days})
if "--control" not in sys.argv:
    sales["day"] = sales.day.astype("category")


def by_date(rows):
    dates = [str(it.date()) for it in rows.day]
    return rows.id.groupby(dates).sum().to_dict()


with Cluster(2) as c:
    c.boot()
    with Dask(c, [0, 1], plugin="--stock" not in sys.argv) as d:
        query = dd.from_pandas(sales, npartitions=4).sort_values("id")
        got = by_date(pd.concat(d.partitions(query)))
finish(got == by_date(sales), f"the sums are {got}, and pandas gives {by_date(sales)}")
