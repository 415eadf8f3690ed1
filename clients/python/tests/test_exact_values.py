"""No value is changed or dropped in silence, on its way from a map to a reducer."""

import ctypes
import io
import itertools
import random
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from tagflow import Client, Exchange, FlowRange, _buffers, _columns, _ipc
from tagflow.arrow import split
from test_exchange import files, without
from test_hold import until

UNITS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def integers(kind):
    ends = np.iinfo(kind)
    wide = [ends.min, ends.max, 2**11 + 1, 2**24 + 1, 2**53 + 1]
    return [0, 1, *(it for it in wide if it <= ends.max)]


LEAVES = {
    pa.null(): [None],
    pa.bool_(): [True, False],
    **{
        pa.type_for_alias(kind): integers(kind)
        for kind in ["int8", "int16", "int32", "int64", "uint8", "uint32", "uint64"]
    },
    pa.float16(): [np.float16(0.1)],
    pa.float32(): [0.1, 1e30],
    pa.float64(): [0.1, 1e300],
    pa.decimal128(5, 2): [Decimal("0.10"), Decimal("999.99")],
    pa.decimal128(38, 0): [Decimal(1), Decimal(10**38 - 1)],
    pa.decimal128(38, 30): [Decimal("1e-30"), Decimal("12345678.5")],
    pa.decimal128(3, -2): [Decimal("1e2"), Decimal("999e2")],
    pa.decimal256(76, 10): [Decimal("1e-10"), Decimal(10**65)],
    **dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], ("ab", "ü")),
    **dict.fromkeys([pa.binary(), pa.large_binary(), pa.binary(2)], (b"ab", b"\xff\0")),
    **{
        pa.timestamp(unit, zone): [1, -1, 2**62]
        for unit in ("s", "ns")
        for zone in (None, "UTC", "Asia/Tokyo")
    },
    **{pa.duration(unit): [1, 2**62] for unit in ("s", "us")},
    pa.date32(): [1, 2**31 - 1],
    pa.date64(): [86_400_000],
    pa.time32("s"): [1, 86_399],
    pa.time64("ns"): [1],
}


def in_lists(kind):
    def wrap(values):
        offsets = np.arange(len(values) + 1)
        return kind.from_arrays(offsets, values)

    return wrap


def in_struct(*names):
    return lambda values: pa.StructArray.from_arrays([values] * len(names), names)


def coded(index):
    return lambda values: pa.DictionaryArray.from_arrays(
        pa.array(range(len(values)), index), values
    )


def in_map(values):
    count = len(values)
    return pa.MapArray.from_arrays(np.arange(count + 1), ["key"] * count, values)


def in_views(values):
    count = len(values)
    return pa.ListViewArray.from_arrays(list(range(count)), [1] * count, values)


# Each group has shapes that Arrow may take for one another.
SHAPES = [
    [
        in_lists(pa.ListArray),
        in_lists(pa.LargeListArray),
        in_views,
        lambda values: pa.FixedSizeListArray.from_arrays(values, 1),
    ],
    [in_struct("a"), in_struct("a", "b"), in_struct("b", "a"), in_struct("b")],
    [in_map],
    [coded(pa.int8()), coded(pa.int32())],
]


def meaning(scalar):
    """A value that is equal only to the same number, instant, text or bytes."""
    kind = scalar.type
    if not scalar.is_valid:
        return None
    if pa.types.is_dictionary(kind):
        return meaning(scalar.value)
    if pa.types.is_struct(kind):
        return {name: meaning(it) for name, it in scalar.items()}
    if pa.types.is_nested(kind):
        return [meaning(it) for it in scalar.values]
    if pa.types.is_date(kind):
        return "date", scalar.value * (86_400_000 if kind == pa.date32() else 1)
    if pa.types.is_temporal(kind):
        sort = str(kind).partition("[")[0].rstrip("2346")
        return sort, getattr(kind, "tz", None), scalar.value * UNITS[kind.unit]
    value = scalar.as_py()
    return isinstance(value, bool), value


def joined(*columns):
    return _columns.concat([pa.table({"amount": it}) for it in columns])["amount"]


def is_joined_exactly(*columns):
    try:
        got = joined(*columns)
    except ValueError as error:
        assert all(str(it.type) in str(error) for it in columns)
        assert "'amount'" in str(error)
        return False
    got.validate(full=True)
    assert list(map(meaning, got)) == [meaning(it) for one in columns for it in one]
    return True


def test_each_pair_of_values_is_kept_or_its_column_and_types_are_named():
    values = [pa.array([it, None], kind) for kind in LEAVES for it in LEAVES[kind]]
    kept = sum(itertools.starmap(is_joined_exactly, itertools.product(values, values)))
    assert 1500 < kept < len(values) ** 2 / 2


def test_nested_values_are_kept_or_their_column_and_types_are_named():
    draw, kinds, kept = random.Random(1), list(LEAVES), 0
    for _ in range(4000):
        groups, near = draw.sample(SHAPES, draw.randint(1, 2)), draw.randrange(99)
        columns = []
        for _ in range(draw.randint(2, 3)):
            kind = kinds[(near + draw.choice([0, 0, 1, 2, 7])) % len(kinds)]
            values = pa.array(draw.choices([*LEAVES[kind], None], k=3), kind)
            for group in groups:
                values = draw.choice(group)(values)
            columns.append(values[draw.randrange(2) :])
        kept += is_joined_exactly(*columns)
    assert 400 < kept < 3000


@pytest.mark.parametrize(
    "first, second, common",
    [
        (pa.array([1], pa.int8()), [2**40], pa.int64()),
        ([2**53], [0.5], pa.float64()),
        (pa.array([0.1], pa.float32()), [0.1], pa.float64()),
        ([Decimal("1.5")], [Decimal("10.25")], pa.decimal128(4, 2)),
        ([None], ["a"], pa.string()),
        (["a"], pa.array(["b"], pa.large_string()), pa.large_string()),
        ([[]], [[1]], pa.list_(pa.int64())),
        ([{"a": None}], [{"a": 0.5}], pa.struct({"a": pa.float64()})),
        (*(pa.array([1], pa.timestamp(it)) for it in ("s", "ns")), pa.timestamp("ns")),
    ],
)
def test_types_that_maps_infer_are_widened(first, second, common):
    assert joined(first, second).type == joined(second, first).type == common


def test_columns_are_matched_by_name_and_none_may_be_missing():
    table = pa.table({"customer": [1], "cents": [2]})
    assert _columns.concat([table, table.select([1, 0])]).to_pydict() == {
        "customer": [1, 1],
        "cents": [2, 2],
    }
    misspelt = table.rename_columns(["customer", "cnets"])
    for other in misspelt, table.select([0]), table.select([]):
        for tables in itertools.permutations([table, other]):
            with pytest.raises(ValueError, match="some lack .*'cents'"):
                _columns.concat(list(tables))
        assert _columns.concat([other.slice(0, 0), table]) == table


def test_a_piece_with_no_rows_widens_a_column_but_fails_nothing():
    assert joined(pa.array([1], pa.int8()), np.zeros(0, int)).type == pa.int64()
    assert joined(np.zeros(0), [2**60 + 1]).to_pylist() == [2**60 + 1]
    assert joined(np.zeros(0), pa.array([], pa.string())).to_pylist() == []


def test_extension_types_that_the_reader_lacks_are_not_mixed():
    def lengths(unit):
        metadata = {"ARROW:extension:name": "length", "ARROW:extension:metadata": unit}
        return pa.table([[1]], pa.schema([pa.field("far", pa.int64(), True, metadata)]))

    assert len(_columns.concat([lengths("feet"), lengths("feet")])) == 2
    with pytest.raises(ValueError, match="'far' as .*feet.* and .*miles"):
        _columns.concat([lengths("feet"), lengths("miles")])


def test_read_table_refuses_to_round_decimals(cluster):
    amounts = [0.5, Decimal("12345678901234567.89")]
    with Exchange(2, 1) as shuffle:
        shuffle.run(lambda number: [pa.table({"amount": [amounts[number]]})])
        with pytest.raises(ValueError, match="'amount' as double and decimal128"):
            shuffle.read_table(0)


def test_no_rows_are_dropped_after_the_end_of_a_stream():
    file = io.BytesIO()
    list(_ipc.write(file, [pa.table({"n": [1]})] * 2))
    with pytest.raises(ValueError, match="more bytes"):
        _ipc.decode([bytearray(file.getvalue())])


def test_no_range_takes_flows_off_another():
    with pytest.raises(ValueError, match="-1 flows"):
        FlowRange(0, -1)


class Packed(ctypes.Structure):
    _pack_ = 1
    _fields_ = [("flag", ctypes.c_char), ("name", ctypes.c_char_p)]


class Derived(Packed):
    _fields_ = [("n", ctypes.c_int)]


class Either(ctypes.Union):
    _fields_ = [("n", ctypes.c_long), ("next", ctypes.POINTER(ctypes.c_int))]


class Point(ctypes.Structure):
    _fields_ = [("X", ctypes.c_double), ("Oz", ctypes.c_int * 2)]


def test_buffers_of_pointers_are_refused(cluster):
    names = pd.DataFrame({"name": ["north", "south"]})["name"].to_numpy()
    records = np.zeros(2, [("n", int), ("inner", [("name", object, 2)])])
    scalars = ctypes.c_char_p, ctypes.c_wchar_p, ctypes.c_void_p, ctypes.py_object
    refused = [
        names,
        memoryview(names),
        names.astype(np.dtypes.StringDType()),
        records,
        records[0],
        memoryview(records),
        pd.DataFrame({"when": pd.to_datetime([0]), "name": ["a"]}).to_records(),
        np.ma.array([1, 2], mask=[False, True]),
        memoryview(bytes(8)).cast("P"),
        *(it() for it in scalars),
        *((it * 2)() for it in (*scalars, ctypes.CFUNCTYPE(None), Packed)),
        Derived(),
        Either(),
    ]
    client = Client()
    with Exchange(1, 1) as shuffle:
        for buffer in refused:
            with pytest.raises(TypeError, match="addresses|mask"):
                shuffle.write(0, [buffer])
            with pytest.raises(TypeError, match="addresses|mask"):
                client.keep_bytes(shuffle.coflow, 0, buffer)
        assert not files(shuffle.coflow)
        shuffle.run(lambda _: [bytes(16)])
        with pytest.raises(TypeError, match="addresses"):
            client.read_into(shuffle.coflow, 0, names, anywhere=True)


def test_buffers_of_plain_values_are_taken():
    records = np.zeros(2, [("O", complex), ("P&z", "S3"), ("X", np.clongdouble)])
    for buffer in (
        records,
        memoryview(records),
        np.zeros(2, "datetime64[s]"),
        np.array(["north"]),
        np.ma.array([1, 2], mask=False),
        pa.py_buffer(b"a"),
        (Point * 2)(),
        memoryview(Point()),
    ):
        assert _buffers.plain(buffer) is buffer


SALES = pa.table({"customer": [1, 2], "cents": [10, 20]})


def test_a_partition_with_no_piece_has_the_shuffles_columns(cluster):
    outputs = [{}, {0: b"no table", 1: pa.table({})}, {2: SALES}]
    with Exchange(3, 4) as shuffle:
        shuffle.run(outputs.__getitem__)
        for host, partition in itertools.product((0, 3), (1, 3)):
            assert shuffle.via(Client(host=host)).read_table(partition) == SALES[:0]
        assert shuffle.read(3) == [b""] * 3
    with Exchange(2, 2) as shuffle:
        shuffle.run(lambda _: {})
        assert shuffle.read_table(1) == pa.table({})


def test_the_shuffles_columns_are_found_though_their_host_is_lost(cluster):
    with Exchange(1, 4) as shuffle:
        shuffle.run(lambda _: {3: SALES})
        with without(cluster, 3):
            until(lambda: Client().status(shuffle.coflow).at_risk)
            assert shuffle.read_table(0, timeout=60) == SALES[:0]


def test_split_keeps_rows_that_have_no_columns():
    rows = pa.table({"n": range(3)}).select([])
    assert list(map(len, split(rows, [1, 0, 1], 2))) == [1, 2]
