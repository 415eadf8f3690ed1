#!/usr/bin/env python3
"""clients/python/README.md: the table's "pandas types are widened too", so that no value changes.

Steps: two maps write tables from pandas. The first has the ID 2**60 + 1, and the second a null and a 1.
By default both columns are of objects, so the pieces' metadata is equal. With --index the IDs are the index, `int64`
and `Int64`. With --list they are in lists. The reader calls `to_pandas` on its partition.
Expected: the ID that the first map's own table gives. For an index or lists, `to_pandas` may first say how to get it.
With --control the second map has no null.
"""

import sys

import pandas as pd
import pyarrow as pa
from tagflow import Client, Exchange

from rig import Cluster, finish

ID = 2**60 + 1
other = [2 if "--control" in sys.argv else None, 1]
if "--index" in sys.argv:
    indexes = [pd.Index([ID]), pd.Index(pd.array(other, "Int64"))]
    frames = [pd.DataFrame({"v": 0}, index=it.rename("id")) for it in indexes]
elif "--list" in sys.argv:
    frames = [pd.DataFrame({"id": [it]}) for it in ([ID], other)]
else:
    frames = [pd.DataFrame({"id": it}, dtype=object) for it in ([ID], other)]
tables = [
    pa.Table.from_pandas(it, preserve_index="--index" in sys.argv) for it in frames
]


def first(table):
    try:
        frame = table.to_pandas()
    except TypeError as error:
        assert {"--index", "--list"} & set(sys.argv) and "types_mapper" in str(error)
        assert "--control" not in sys.argv
        frame = table.to_pandas(ignore_metadata=True, types_mapper=pd.ArrowDtype)
    value = frame.reset_index()["id"][0]
    return int(value[0] if "--list" in sys.argv else value)


with Cluster(2) as c:
    c.boot()
    with Exchange(2, 1, client=Client(c.home(0) + "/api.sock")) as shuffle:
        shuffle.run(lambda number: [tables[number]], timeout=60)
        got = first(shuffle.read_table(0))
finish(got == first(tables[0]) == ID, f"{first(tables[0])} came as {got}")
