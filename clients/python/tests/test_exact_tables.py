"""A table comes back with its types, orders and pandas types, or its column is named.

These tests need no Dask, and also run on the oldest PyArrow that the package allows.
"""

import itertools
import random
from collections.abc import Mapping

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from draws import NESTS, Length, drawn, written
from tagflow import Exchange, _columns, _ipc, _rows
from tagflow.arrow import split

PLAIN = """null bool int8 uint16 int64 uint64 float32 float64 string large_string binary
    date32 time32[s] time64[us] duration[ms] timestamp[us]"""
LEAVES = [
    *map(pa.type_for_alias, PLAIN.split()),
    *(pa.timestamp("s", it) for it in ("Asia/Tokyo", "+01:00")),
    pa.decimal128(5, 2),
    pa.decimal256(40, 0),
    *(getattr(pa, it)() for it in ("string_view", "binary_view") if hasattr(pa, it)),
]


def shuffled(maps, keys, partitions):
    pieces = [written(split(*it, partitions)) for it in zip(maps, keys)]
    return [_columns.concat(_ipc.decode(it)) for it in zip(*pieces)]


def drawn_maps(draw):
    shape = [*draw.sample(NESTS, draw.randrange(4)), draw.choice(LEAVES)]
    columns = (
        pa.chunked_array(drawn(draw, shape, draw.choice([1, 9])) for _ in range(count))
        for count in draw.choices([1, 2], k=draw.randint(1, 3))
    )
    maps = [pa.table({"value": it}, metadata={"from": "a test"}) for it in columns]
    return shape, maps, [draw.choices(range(3), k=len(it)) for it in maps]


def check(partitions, maps, keys):
    rows = [it for table in maps for it in table.to_pylist()]
    for number, got in enumerate(partitions):
        got.validate(full=True)
        assert got.schema.equals(maps[0].schema, check_metadata=True)
        wanted = [it for it, key in zip(rows, itertools.chain(*keys)) if key == number]
        assert got.to_pylist() == wanted


def is_lost_by_arrow(shape):
    names, version = list(map(str, shape)), int(pa.__version__.split(".")[0])
    views, pairs = ["string_view", "binary_view"], list(itertools.pairwise(names))
    bare = ["sparse", "dense", "RunEndEncoded", *views]
    return (
        ("Dictionary", "extension") in pairs
        or (version < 19 and names[-1] in views)
        or (version < 25 and "sparse" in names)
        or (version < 27 and any(("extension", it) in pairs for it in bare))
    )


@pytest.mark.parametrize("small", [0, 1024])
def test_random_tables_keep_their_types_and_values(monkeypatch, small):
    monkeypatch.setattr(_rows, "_SMALL_DICTIONARY_BYTES", small)
    draw = random.Random(small)
    for _ in range(1000):
        shape, maps, keys = drawn_maps(draw)
        if is_lost_by_arrow(shape):
            with pytest.raises(ValueError, match="'value' has .*not come back"):
                shuffled(maps, keys, 3)
        else:
            check(shuffled(maps, keys, 3), maps, keys)


def test_so_they_do_through_daemons(cluster):
    draw = random.Random(2)
    for shape, maps, keys in (drawn_maps(draw) for _ in range(20)):
        if not is_lost_by_arrow(shape):
            with Exchange(len(maps), 3) as shuffle:
                shuffle.run([split(*it, 3) for it in zip(maps, keys)].__getitem__)
                check(map(shuffle.read_table, range(3)), maps, keys)


def joined(*columns):
    tables = [pa.table({"value": it}) for it in columns]
    return _columns.concat(_ipc.decode(written(tables)))["value"]


def lengths(unit):
    return pa.ExtensionArray.from_storage(Length(pa.int64(), unit), pa.array([3]))


def in_list(values):
    return pa.ListArray.from_arrays([0, len(values)], values)


def test_types_that_arrows_format_cannot_hold_are_refused():
    words = pa.array(["a"]).dictionary_encode()
    for column in (
        pa.DictionaryArray.from_arrays([0], words),
        pa.DictionaryArray.from_arrays([0], lengths("m")),
        pa.ExtensionArray.from_storage(Length(lengths("m").type), lengths("m")),
    ):
        with pytest.raises(ValueError, match="'value' has .*not come back"):
            joined(in_list(column))


@pytest.mark.parametrize("nest", [lambda it: it, in_list])
def test_an_extension_type_keeps_its_parameters(nest):
    metres, feet = nest(lengths("m")), nest(lengths("ft"))
    for piece, unit in zip(
        written([pa.table({"value": it}) for it in (metres, feet)]), ["m", "ft"]
    ):
        kind = _ipc.decode([piece])[0]["value"].type
        assert getattr(kind, "value_type", kind).unit == unit
    with pytest.raises(ValueError, match="'value' as .*'m'.* and .*'ft'"):
        joined(metres, feet)
    mixed = pa.table({"value": pa.chunked_array([metres, feet])})
    for use in lambda: written([mixed]), lambda: split(mixed, [0, 0], 1):
        with pytest.raises(ValueError, match="'value' .*different parameters"):
            use()


def ordered(values):
    return pa.array(pd.Categorical(values, values, ordered=True))


def test_ordered_dictionaries_are_merged_only_in_the_order_that_they_give():
    draw, kept = random.Random(1), 0
    for _ in range(500):
        whole = draw.sample("abcde", 5)
        orders = [
            [it for it in whole if draw.random() < 0.7] or whole
            for _ in range(draw.randint(2, 3))
        ]
        wanted = [it for it in whole if any(it in order for order in orders)]
        pairs = {it for order in orders for it in itertools.pairwise(order)}
        chunks = [pa.table({"value": ordered(it)}) for it in orders]
        for maps in chunks, [pa.concat_tables(chunks)]:
            keys = [[0] * len(it) for it in maps]
            if not pairs.issuperset(itertools.pairwise(wanted)):
                with pytest.raises(ValueError, match="'value' in orders that leave"):
                    shuffled(maps, keys, 1)
                continue
            got = shuffled(maps, keys, 1)[0].to_pandas()["value"]
            assert list(got) == [it for order in orders for it in order]
            assert got.cat.ordered and list(got.cat.categories) == wanted
            kept += 1
    assert 500 < kept < 1000


def test_no_order_is_dropped_or_turned_round():
    low, high = ordered(["low", "high"]), ordered(["high", "low"])
    for columns in (
        (low, high),
        (in_list(low), in_list(high)),
        (low, pa.array(["low"]).dictionary_encode()),
    ):
        with pytest.raises(ValueError, match="'value'"):
            joined(*columns)
    assert len(joined(in_list(low), in_list(low))) == 2
    assert (
        len(joined(ordered(range(100)), ordered(range(99, 200))).chunk(0).dictionary)
        == 200
    )


LONG = 2**60 + 1
COLUMNS = [
    *(pd.Series([1], dtype=it) for it in ("int8", "Int32", "uint8[pyarrow]")),
    *(pd.Series([0.5], dtype=it) for it in ("float32", "Float32", "float[pyarrow]")),
    *(pd.Series([0.1], dtype=it) for it in ("float64", "Float64", "double[pyarrow]")),
    *(pd.Series([LONG, None], dtype=it) for it in ("Int64", "int64[pyarrow]")),
    *(pd.Series([None], dtype=it) for it in (object, "null[pyarrow]", "Float32")),
    *(pd.Series(["a"], dtype=it) for it in (object, "string", "category")),
    *(pd.Series([True], dtype=it) for it in (bool, "boolean")),
    pd.Series([LONG]),
    *(pd.Series(it, dtype=object) for it in ([LONG], [None, 1])),
    pd.Series([pd.Interval(0, 1)]),
    pd.Series([pd.Interval(0.5, 1)]),
    pd.Series([pd.Period("2020-01")]),
    pd.Series([pd.Timestamp("2020-01-01", tz="Asia/Tokyo")]).dt.as_unit("s"),
    pd.Series([pd.Timestamp(1, tz="Asia/Tokyo")]),
]


def test_a_joined_table_gives_pandas_the_values_of_its_pieces():
    def values(table):
        column = table.to_pandas()["value"].array
        plain = (it.item() if isinstance(it, np.number) else it for it in column)
        return [None if pd.isna(it) else it for it in plain]

    tables, kept = [pa.Table.from_pandas(it.to_frame("value")) for it in COLUMNS], 0
    for pair in itertools.product(tables, tables):
        try:
            got = _columns.concat(list(pair))
        except ValueError as error:
            assert "'value'" in str(error)
        else:
            assert values(got) == [it for table in pair for it in values(table)], pair
            kept += 1
    assert kept > 200


@pytest.mark.parametrize(
    "nest, kind",
    [
        (lambda it: [it], None),
        (lambda it: {"id": it}, None),
        (lambda it: [{"ids": [it]}], None),
        (lambda it: [it], pa.list_(pa.uint64(), 1)),
        (lambda it: [("id", it)], pa.map_(pa.string(), pa.int64())),
    ],
)
def test_pandas_is_refused_nested_integers_that_anothers_null_would_round(nest, kind):
    def whole(*maps):
        frames = (pd.DataFrame({"value": list(map(nest, it))}) for it in maps)
        schema = kind and pa.schema({"value": kind})
        tables = [pa.Table.from_pandas(it, schema, False) for it in frames]
        return _columns.concat(_ipc.decode(written(tables)))

    for other in [None, 1], [None]:
        got = whole([LONG], other)
        with pytest.raises(TypeError, match="would round the integers of value"):
            got.to_pandas()
        exact = got.to_pandas(ignore_metadata=True, types_mapper=pd.ArrowDtype)
        assert exact["value"][0] == nest(LONG)
    for maps in ([LONG], [1]), ([2], [None]), ([LONG, None], [1]):
        assert len(whole(*maps).to_pandas()) == sum(map(len, maps))


def test_one_maps_range_does_not_label_anothers_rows():
    frames = (pd.DataFrame({"n": [1, 2]}, range(it, it + 2)) for it in (10, 20))
    pieces = [pa.Table.from_pandas(it)[:1] for it in frames]
    assert list(_columns.concat(pieces).to_pandas().index) == [0, 1]


def test_a_lazy_mapping_may_use_its_buffer_again(cluster):
    buffer = np.zeros(1, int)

    class Lazy(Mapping):
        def __getitem__(self, partition):
            buffer[0] = partition
            return pa.table({"n": buffer})

        def __iter__(self):
            return iter([2, 0, 1])

        def __len__(self):
            return 3

    with Exchange(1, 3) as shuffle:
        shuffle.run(lambda _: Lazy())
        assert [shuffle.read_table(p)["n"][0].as_py() for p in range(3)] == [0, 1, 2]
