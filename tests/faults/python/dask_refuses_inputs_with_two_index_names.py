#!/usr/bin/env python3
"""clients/python/README.md: "Queries need no change".

Steps: two tables of sales are concatenated, and only one's index has a name. The whole is joined to its customers,
and a median is taken for each customer. Neither answer uses the index.
Stock Dask gets every value right, though its join has a stray column, which is left out here.
Expected: the answers that pandas gives.
With --control neither index is named. --stock runs stock Dask.
"""

import sys

import dask.dataframe as dd
import pandas as pd

from rig import Cluster, finish
from rigs.dask_cluster import Dask

old = pd.DataFrame({"customer": [n % 50 for n in range(1000)], "cents": range(1000)})
new = old if "--control" in sys.argv else old.rename_axis("sale")
customers = pd.DataFrame({"customer": range(50), "age": range(20, 70)})


def joined(sales, customers):
    return sales.merge(customers, on="customer")


def medians(sales, _):
    return sales.groupby("customer").cents.median().reset_index()


def rows(frame):
    return sorted(frame.itertuples(index=False))


wrong = []
with Cluster(2) as c:
    c.boot()
    with Dask(c, [0, 1], plugin="--stock" not in sys.argv) as d:
        sales = dd.concat([dd.from_pandas(it, npartitions=3) for it in (old, new)])
        for query in joined, medians:
            wanted = query(pd.concat([old, new]), customers)
            try:
                got = query(sales, dd.from_pandas(customers, npartitions=4)).compute()
            except Exception as error:
                wrong.append(f"{query.__name__}: {error.__cause__ or error!r}")
                continue
            if rows(got[wanted.columns]) != rows(wanted):
                wrong.append(f"{query.__name__}: other rows")
finish(not wrong, "; ".join(wrong) or "both answers are those of pandas")
