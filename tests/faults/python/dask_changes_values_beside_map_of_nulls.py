#!/usr/bin/env python3
"""clients/python/README.md: under Dask, "every value comes back as it was".

Steps: two files are read with Arrow's types. In the first, one column has no value, so Arrow gives it the type `null`.
In the second it is dictionary-encoded text. The rows are shuffled.
Expected: the second file's 20 values.
With --lists the first map has only `None`, and the second lists of zoned times, which lose their zone.
With --intervals the second has intervals, and each `None` becomes an interval at -2^63.
With --control the first map has plain `None`, beside the text. --stock runs stock Dask.
"""

import sys
from collections import Counter

import dask.dataframe as dd
import pandas as pd
import pyarrow as pa

from rigs.dask_cluster import judge_query

CONTROL = "--control" in sys.argv

nulls = pd.Series([None] * 20, dtype=object)
if "--lists" in sys.argv:
    moment = pd.Timestamp("2024-03-01 01:00", tz="Asia/Tokyo")
    kind = pd.ArrowDtype(pa.list_(pa.timestamp("us", "Asia/Tokyo")))
    values = pd.Series([[moment]] * 20, dtype=kind)
elif "--intervals" in sys.argv:
    values = pd.Series([pd.Interval(0, 1)] * 20)
else:
    text = pa.array(["gold"] * 20).dictionary_encode()
    values = text.to_pandas(types_mapper=pd.ArrowDtype)
    nulls = nulls if CONTROL else pa.nulls(20).to_pandas(types_mapper=pd.ArrowDtype)


def count(rows):
    def shown(it):
        return "null" if pd.isna(it) is True else str(it)

    return Counter(map(shown, rows.value.array))


files = [pd.DataFrame({"key": range(20), "value": it}) for it in (nulls, values)]
judge_query(
    lambda: dd.from_map(lambda n: files[n], [0, 1]).shuffle("key"),
    lambda partitions: count(pd.concat(partitions)),
    count(files[0]) + count(files[1]),
)
