#!/usr/bin/env python3
"""An `Exchange` completes with no rows, and no error, if a map's dictionary has Arrow's integers as its keys.

Promise (clients/python/README.md): "Each map gives Arrow tables or bytes: one piece for each partition, or a
dictionary by partition", and `read_table` gives the partition. The brief: each flow's bytes reach the receiver.

Steps: each of three maps splits its table in the usual way for PyArrow:
    {p: table.filter(pc.equal(table["part"], p)) for p in pc.unique(table["part"])}
Expected: 3,000 rows, or an error from `write`.
Came: `write` checks each key and takes it, `run` says `complete`, and every partition is empty.

--control makes the keys Python's integers.
"""

import sys

import pyarrow as pa
import pyarrow.compute as pc

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange

CONTROL = "--control" in sys.argv


def task(_number):
    table = pa.table({"part": [n % 4 for n in range(1000)], "row": range(1000)})
    parts = pc.unique(table["part"])
    parts = parts.to_pylist() if CONTROL else parts
    return {p: table.filter(pc.equal(table["part"], p)) for p in parts}


with Cluster(3) as c:
    c.boot()
    with Exchange(3, 4, client=Client(c.home(0) + "/api.sock")) as shuffle:
        try:
            state = shuffle.run(task, timeout=60).state
        except (TypeError, ValueError, LookupError) as error:
            finish(not CONTROL, f"the keys are refused: {error!r}")
        rows = [len(shuffle.read_table(p)) for p in range(4)]
finish(
    rows == [750] * 4,
    f"the shuffle of 3000 rows is {state}; its partitions have {rows}",
)
