#!/usr/bin/env python3
"""clients/python/README.md: `read_table` raises `ValueError` for pieces whose types cannot be joined exactly.

Steps: a registered extension type for lengths has its unit as a parameter, and Arrow's default test of equality.
In one shuffle, a map gives metres to partition 0 and feet to partition 1. In another, one map gives metres and the
other feet, to the same partition.
Expected: each length comes with its own unit, or the call raises a `ValueError` that names the column.
With --control the type has an `__eq__` that compares the units. --stock uses Arrow's own streams and `concat_tables`.
"""

import sys

import pyarrow as pa
from tagflow import Client, Exchange

from rig import Cluster, finish

CONTROL = "--control" in sys.argv
STOCK = "--stock" in sys.argv


class Length(pa.ExtensionType):
    def __init__(self, unit):
        self.unit = unit
        super().__init__(pa.float64(), "example.length")

    def __arrow_ext_serialize__(self):
        return self.unit.encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, _storage, serialized):
        return cls(serialized.decode())

    if CONTROL:

        def __eq__(self, other):
            return isinstance(other, Length) and self.unit == other.unit


def table(number, unit):
    column = pa.ExtensionArray.from_storage(Length(unit), pa.array([number]))
    return pa.table({"length": column})


def streamed(piece):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, piece.schema) as stream:
        stream.write_table(piece)
    return pa.ipc.open_stream(sink.getvalue()).read_all()


def lengths(client, maps):
    partitions = range(len(maps[0]))
    with Exchange(len(maps), len(partitions), client=client) as shuffle:
        try:
            shuffle.run(maps.__getitem__, timeout=60)
            got = [shuffle.read_table(it) for it in partitions]
        except ValueError as error:
            return WANTED if "'length'" in str(error) else repr(error)
    if STOCK:
        got = [pa.concat_tables(streamed(it[p]) for it in maps) for p in partitions]
    columns = [it["length"].combine_chunks() for it in got]
    return [(number, it.type.unit) for it in columns for number in it.to_pylist()]


pa.register_extension_type(Length("m"))
WANTED = [(1.0, "m"), (3.0, "ft")]
metres, feet = (table(*it) for it in WANTED)
with Cluster(2) as c:
    c.boot()
    client = Client(c.home(0) + "/api.sock")
    apart, joined = (
        lengths(client, it) for it in ([[metres, feet]], [[metres], [feet]])
    )
finish(
    apart == joined == WANTED,
    f"{WANTED} came as {apart} in two partitions, and as {joined} in one",
)
