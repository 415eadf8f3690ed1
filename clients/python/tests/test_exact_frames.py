"""Under Dask, a frame of any types comes back as it was."""

import datetime
import enum
import itertools
import random
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dateutil.tz import tzoffset
from draws import written
from tagflow import _ipc
from tagflow.dask import _frames
from tagflow.dask._pickles import Pickles


class Colour(str, enum.Enum):
    RED = "red"


def objects(*items):
    return pd.Series(np.fromiter(items, object), dtype=object)


def arrows(values, kind=None):
    return pd.Series(pd.arrays.ArrowExtensionArray(pa.array(values, kind)))


def categories(values, ordered=False):
    return pd.Series(
        pd.Categorical.from_codes([*range(len(values)), -1], values, ordered)
    )


LONG = 2**60 + 1
at = datetime.datetime.fromisoformat
DAYS = pd.date_range("2024-03-01", periods=3, tz="Asia/Tokyo")
MONTHS = pd.period_range("2023-01", periods=200, freq="M")
FLAT = [
    *(pd.Series([1, 100], dtype=it) for it in ("int8", "uint16", "Int32", "float32")),
    *(pd.Series([LONG, 1], dtype=it) for it in ("int64", "uint64", "int64[pyarrow]")),
    *(pd.Series([LONG, None], dtype=it) for it in (object, "Int64", "UInt64")),
    *(pd.Series([0.1, None], dtype=it) for it in ("float64", "Float32", "Float64")),
    *(pd.Series([True, False], dtype=it) for it in (bool, "boolean", object)),
    *(pd.Series(["ü", None], dtype=it) for it in (object, "str", "string[pyarrow]")),
    pd.Series(["a", None], dtype="string[python]"),
    pd.Series([2**64 - 1]),
    pd.Series([2**24 + 1, None], dtype=object),
    pd.Series([1 + 2j]),
    *(pd.Series([1, None], dtype=it) for it in ("M8[ns]", "M8[s]", "m8[ms]")),
    pd.Series([2**37], dtype="M8[s]"),
    pd.Series(DAYS),
    pd.Series(DAYS.tz_convert("UTC").as_unit("s")),
    pd.Series(pd.date_range("2024-07-01", periods=2, tz=tzoffset("CET", 3600))),
    pd.Series(MONTHS),
    pd.Series(pd.interval_range(0, 2)),
    *map(categories, (DAYS, MONTHS, [LONG, 2], [0.5], ["b", "a"], ["a", "c"], [True])),
    categories(pd.interval_range(0, 2)),
    categories(pd.Index([1, "a", b"a"], object)),
    categories(pd.Index([True, "a"], object)),
    categories(["low", "high"], ordered=True),
    objects(None),
    objects("a", b"b", Colour.RED),
    objects(1, 0.5),
    objects(True, 0.5),
    objects(Decimal("1.5"), Decimal("0.10")),
    objects(datetime.date(2020, 1, 1)),
    objects(at("2020-01-01T05:00"), None),
    objects(at("2020-01-01T05:00").replace(fold=1)),
    objects(at("2024-03-01T23:30+09:00"), at("2024-03-01T23:30-05:00")),
    objects(pd.Timestamp(1), datetime.time(1)),
    objects((1, "a"), (2, "b")),
    arrows([0.1, None], pa.float32()),
    arrows([Decimal("0.1")]),
    arrows(["a", None]),
    arrows([1], pa.timestamp("s", "Asia/Tokyo")),
    arrows([datetime.date(2020, 1, 1)]),
]
# No index can have these.
OTHERS = [
    pd.Series([0.1], dtype="float16"),
    pd.Series([1, 0], dtype="Sparse[int]"),
    objects([LONG, None], [], {1}),
    objects({"a": 1}, {"b": pd.Timestamp(1)}),
    objects(np.ma.array([1, -999], mask=[False, True]), np.zeros((2, 2))),
    arrows([None]),
    arrows(pa.array(["gold", None]).dictionary_encode()),
    arrows([[LONG, None], None]),
    arrows([[1]], pa.list_(pa.timestamp("us", "Asia/Tokyo"))),
    arrows([{"at": 1}], pa.struct({"at": pa.timestamp("ns")})),
    arrows(pa.array(MONTHS.array)),
]
COLUMNS = FLAT + OTHERS


def shuffled(frames, meta, partitions=1):
    """What the reducers make of these maps. Row n of each goes to partition n, in a circle."""
    writer, reader, maps = Pickles(b"secret"), Pickles(b"secret"), []
    for frame in frames:
        keyed = frame.assign(to=np.arange(len(frame)) % partitions)
        tables, apart = _frames.split(
            keyed, meta.assign(to=0), "to", True, partitions, writer
        )
        maps.append(written(tables))
        reader.learn(_ipc.decode(written([] if apart is None else [apart])))
    return [_frames.to_frame(_ipc.decode(it), meta, reader) for it in zip(*maps)]


def items(values):
    if isinstance(values.dtype, pd.CategoricalDtype):
        # pandas' own way makes floats of integers beside nulls.
        named = [*items(values.dtype.categories), None]
        return [named[it] for it in values.array.codes]
    return list(values.array)


def shown(values):
    """With each item's class, digits and zone."""
    return [(type(it), repr(it)) for it in items(values)]


def check_same(got, wanted):
    assert repr(got.dtype) == repr(wanted.dtype) and shown(got) == shown(wanted)
    if isinstance(got.dtype, pd.CategoricalDtype):
        check_same(got.dtype.categories, wanted.dtype.categories)


def check_frame(got, wanted):
    pd.testing.assert_index_equal(got.columns, wanted.columns)
    assert got.index.names == wanted.index.names and got.attrs == wanted.attrs
    for label in wanted:
        check_same(got[label], wanted[label])
    for level in range(wanted.index.nlevels):
        check_same(*(it.index.get_level_values(level) for it in (got, wanted)))


def rows_of(draw, column, count):
    return column.iloc[draw.choices(range(len(column)), k=count)].reset_index(drop=True)


def as_index(column, name):
    return pd.Index(column, column.dtype, name=name, tupleize_cols=False)


def test_random_frames_keep_their_types_and_values():
    draw = random.Random(1)
    for _ in range(250):
        labels = draw.sample(["a", "index", "0", 0, 1.5, ("a", 1)], 3)
        whole = pd.DataFrame(
            {it: rows_of(draw, draw.choice(COLUMNS), 12) for it in labels}
        )
        whole.attrs = {"day": draw.choice(DAYS)}
        levels = [
            as_index(rows_of(draw, it, 12), draw.choice([None, "a", 7]))
            for it in draw.sample(FLAT, draw.choice([1, 1, 2]))
        ]
        whole.index = pd.MultiIndex.from_arrays(levels) if levels[1:] else levels[0]
        whole.columns = whole.columns.astype(object)
        meta = whole.iloc[:0].assign(to=0).drop(columns="to")
        frames = [whole.iloc[:2], whole.iloc[2:2], whole.iloc[2:6], whole.iloc[6:]]
        for number, got in enumerate(shuffled(frames, meta, 2)):
            check_frame(got, whole.iloc[number::2].set_axis(meta.columns, axis=1))


def meaning(item):
    """It is equal only for the same number, or the same time on the same clock."""
    if pd.isna(item) is True:
        return None
    if isinstance(item, np.number | np.bool_) and not isinstance(item, np.timedelta64):
        item = item.item()
    if type(item) in (int, float):
        return item
    if isinstance(item, datetime.datetime):
        return item.isoformat(), item.fold
    return repr(item)


@pytest.mark.parametrize("in_index", [False, True])
def test_no_value_changes_whatever_types_the_maps_and_meta_have(in_index):
    draw, columns = random.Random(1), FLAT if in_index else COLUMNS

    def frame(column):
        if in_index:
            return pd.DataFrame({"n": 0}, as_index(column, "value"))
        return pd.DataFrame({"value": column})

    for pair in itertools.product(columns, columns):
        meta = frame(draw.choice([*pair, draw.choice(columns)])[:0])
        try:
            [got] = shuffled([frame(it[-3:]) for it in pair], meta)
        except ValueError as error:
            assert "'value' has categories that no map gives an order" in str(error)
            assert any(getattr(it.dtype, "ordered", False) for it in pair)
        else:
            wanted = [meaning(it) for column in pair for it in items(column[-3:])]
            values = got.index if in_index else got["value"]
            assert list(map(meaning, items(values))) == wanted, (pair, meta.dtypes)


def joined(*columns, meta=None):
    frames = [pd.DataFrame({"value": it}) for it in columns]
    meta = frames[0] if meta is None else pd.DataFrame({"value": pd.Series(dtype=meta)})
    return shuffled(frames, meta[:0])[0]["value"]


@pytest.mark.parametrize(
    "first, second, meta, common",
    [
        ([1], [0.5], None, "float64"),
        ([1], pd.array([2], "Int64"), None, "int64"),
        ([1], pd.array([2, None], "Int64"), None, "Int64"),
        (pd.array([1], "Int64"), arrows([LONG]), None, "Int64"),
        ([1], objects(4, None), None, "float64"),
        ([LONG], objects(None), None, "object"),
        ([LONG], [0.5], None, "object"),
        (objects(None), pd.array([LONG], "Int64"), "Int64", "Int64"),
        (pd.array([0.5], "Float32"), pd.array([0.1], "Float64"), None, "Float64"),
        (["a"], objects("b", None), "string[pyarrow]", "string"),
        (["a"], [np.nan], None, "str"),
        (DAYS, DAYS.as_unit("ns"), None, "datetime64[ns, Asia/Tokyo]"),
        (arrows([None]), arrows([[1]]), None, "list<item: int64>[pyarrow]"),
        (objects(None), pd.Categorical(["a"]), "category", "category"),
    ],
)
def test_types_are_widened_only_as_far_as_their_values_need(
    first, second, meta, common
):
    assert str(joined(first, second, meta=meta).dtype) == common


@pytest.mark.parametrize("other", [[0.5], pd.array([0.5]), ["a"], DAYS[:1]])
def test_a_decimal_or_complex_nan_is_no_null(other):
    odd = complex("nan+1j")
    for column in objects(Decimal("NaN")), objects(odd), pd.Series([odd]):
        assert str(joined(other, column).iloc[1]) == str(column[0])


def test_an_index_of_one_level_keeps_its_tuples():
    deep = pd.DataFrame({"v": 0}, pd.MultiIndex.from_arrays([[1, 2]], names=["key"]))
    for frames in itertools.product([deep, deep.set_axis([3, 4])], repeat=2):
        [got] = shuffled(frames, deep[:0])
        assert list(got.index) == [it for frame in frames for it in frame.index]
    pd.testing.assert_frame_equal(shuffled([deep], deep[:0])[0], deep)


def test_ordered_categories_keep_every_maps_order():
    def merged(*orders):
        got = joined(*(categories(it, ordered=True) for it in orders))
        assert got.cat.ordered and list(got.dropna()) == [*itertools.chain(*orders)]
        return list(got.cat.categories)

    assert merged([1, 3], [1, 2], [0]) == [0, 1, 2, 3]
    assert merged(["low", "high"], ["low", "mid", "high"]) == ["low", "mid", "high"]
    with pytest.raises(ValueError, match="'value' in orders that contradict"):
        merged([1, 2], [2, 1])


def test_maps_may_differ_in_their_indexes_and_the_order_of_their_columns():
    plain = pd.DataFrame({"a": [1], "b": ["x"]})
    deep = plain.set_axis(pd.MultiIndex.from_tuples([(1, 2)]))
    for other in plain.rename_axis("sale"), deep, plain[["b", "a"]]:
        for frames in itertools.permutations([plain, other]):
            [got] = shuffled(frames, plain[:0])
            pd.testing.assert_frame_equal(
                got, pd.concat(frames), check_index_type=False
            )


@pytest.mark.parametrize(
    "first, twin", [(DAYS[0], DAYS[0].tz_convert("UTC")), (1, True)]
)
def test_a_level_keeps_values_of_two_types_or_refuses_them(first, twin):
    def frame(value):
        index = pd.MultiIndex.from_arrays([[value], ["a"]], names=["key", "site"])
        return pd.DataFrame({"v": 0}, index)

    meta = frame(first)[:0]
    with pytest.raises(ValueError, match="level 'key' cannot tell"):
        shuffled([frame(first), frame(twin)], meta)
    [got] = shuffled([frame(twin), frame("x"), frame(twin)], meta)
    assert [str(key) for key, _ in got.index] == [str(twin), "x", str(twin)]


def test_only_the_runs_own_pickles_are_loaded():
    frame = pd.DataFrame({"to": [0], "value": objects([1])})
    pieces, _ = _frames.split(frame, frame[:0], "to", False, 1, Pickles(b"other"))
    with pytest.raises(ValueError, match="not written by a map of this shuffle"):
        _frames.to_frame(pieces, frame[:0], Pickles(b"secret"))
