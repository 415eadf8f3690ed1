#!/usr/bin/env python3
"""`read_table` cannot read a complete shuffle of tables that have two columns of one name, as Arrow's joins make.

Promise (I35): `read_table` gives a partition "as one table in the maps' order".

Steps, with no fault: every map gives `left.join(right, "key")`, and both sides have a column `value`.
Expected: the rows, since all pieces have one schema, or an error from `write`.
Came: `run` says `complete`, and every `read_table` raises `ArrowInvalid`.

--control gives the join a suffix.
"""

import sys

import pyarrow as pa

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange

side = pa.table({"key": [1, 2], "value": [3, 4]})
table = side.join(
    side, "key", right_suffix="_right" if "--control" in sys.argv else None
)
with Cluster(3) as c:
    c.boot()
    with Exchange(2, 1, client=Client(c.home(0) + "/api.sock")) as shuffle:
        shuffle.run(lambda _: [table])
        try:
            got = shuffle.read_table(0).equals(pa.concat_tables([table, table]))
        except pa.ArrowInvalid as error:
            got = repr(error)
finish(got is True, f"the complete shuffle reads back: {got}")
