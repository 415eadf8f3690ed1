#!/usr/bin/env python3
"""clients/python/README.md: `read_table` "widens their types only where no value changes".

Steps: two maps each write a table that came from pandas. The first has `Float32` amounts and plain `int64` IDs. The
second has `Float64` amounts, and `Int64` IDs with a null. The reader calls `to_pandas` on its partition.
Expected: the values that each map's own table gives.
With --control the two maps trade places. --stock joins them with Arrow's own `concat_tables`.
"""

import sys

import pandas as pd
import pyarrow as pa
from tagflow import Client, Exchange

from rig import Cluster, finish

CONTROL = "--control" in sys.argv
STOCK = "--stock" in sys.argv

narrow = {"amount": pd.array([0.5], "Float32"), "id": [1]}
wide = {
    "amount": pd.array([1234567.89, 2.0], "Float64"),
    "id": pd.array([2**60 + 1, None], "Int64"),
}
frames = [wide, narrow] if CONTROL else [narrow, wide]
tables = [pa.Table.from_pandas(pd.DataFrame(it), preserve_index=False) for it in frames]


def values(*some):
    return {
        name: [
            number for it in some for number in it.to_pandas()[name].dropna().tolist()
        ]
        for name in narrow
    }


with Cluster(2) as c:
    c.boot()
    with Exchange(2, 1, client=Client(c.home(0) + "/api.sock")) as shuffle:
        shuffle.run(lambda number: [tables[number]], timeout=60)
        table = shuffle.read_table(0)
if STOCK:
    table = pa.concat_tables(tables, promote_options="permissive")
finish(values(table) == values(*tables), f"{values(*tables)} came as {values(table)}")
