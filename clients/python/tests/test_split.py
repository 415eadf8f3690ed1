"""`split` takes any table that Arrow can write, and a piece costs about as much as its own rows."""

import io
import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from tagflow import _ipc, _rows
from tagflow.arrow import split


def words(draw, count):
    texts = [f"{draw.random()}"[: draw.choice([3, 30])] for _ in range(count)]
    return [None if draw.random() < 0.2 else it for it in texts]


def drawn(draw, shape, count):
    """An array whose type is given by the list `shape`, and which is a slice at every depth."""
    skip, (outer, *inner) = draw.randrange(3), shape
    rows = count + skip
    if not inner:
        return pa.array(words(draw, rows), outer)[skip:]
    mask = pa.array([draw.random() < 0.2 for _ in range(rows)], pa.bool_())
    sizes = np.array([draw.randrange(3) for _ in range(rows)], int)
    ends = np.concatenate([[0], np.cumsum(sizes)])
    values = drawn(draw, inner, 2 * rows + 1)
    codes = pa.array(sizes % 2, pa.int8())
    match outer:
        case pa.ListArray | pa.LargeListArray:
            whole = outer.from_arrays(ends, values, mask=mask)
        case pa.ListViewArray | pa.LargeListViewArray:
            starts = [draw.randrange(2 * rows - 1) for _ in range(rows)]
            whole = outer.from_arrays(starts, sizes, values, mask=mask)
        case pa.FixedSizeListArray:
            whole = outer.from_arrays(values[1:], 2, mask=mask)
        case pa.MapArray:
            whole = outer.from_arrays(ends, np.arange(len(values)), values, mask=mask)
        case pa.StructArray:
            whole = outer.from_arrays([sizes, values[:rows]], ["n", "x"], mask=mask)
        case pa.RunEndEncodedArray:
            whole = outer.from_arrays(np.cumsum(sizes + 1), values[:rows])[:rows]
        case pa.DictionaryArray:
            whole = outer.from_arrays(pa.array(ends[1:], mask=np.array(mask)), values)
        case "sparse":
            whole = pa.UnionArray.from_sparse(codes, [pa.array(sizes), values[:rows]])
        case "dense":
            places = pa.array(range(rows), pa.int32())
            whole = pa.UnionArray.from_dense(codes, places, [pa.array(sizes), values])
        case "extension":
            kind = pa.opaque(values.type, "kind", "maker")
            whole = pa.ExtensionArray.from_storage(kind, values[:rows])
    return whole[skip:]


LEAVES = [pa.string(), pa.string_view(), pa.binary_view()]
NESTS = [
    *(pa.ListArray, pa.LargeListArray, pa.ListViewArray, pa.LargeListViewArray),
    *(pa.FixedSizeListArray, pa.MapArray, pa.StructArray, "sparse", "dense"),
    *(pa.RunEndEncodedArray, pa.DictionaryArray, "extension"),
]


def written(tables):
    """Each table as a piece."""
    file = io.BytesIO()
    sizes = list(_ipc.write(file, tables))
    file.seek(0)
    return [bytearray(file.read(size)) for size in sizes]


def tables(seed, count, rows):
    draw = random.Random(seed)
    for _ in range(count):
        shape = [*draw.sample(NESTS, draw.randrange(4)), draw.choice(LEAVES)]
        chunks = [
            drawn(draw, shape, draw.choice(rows)) for _ in range(draw.randint(1, 3))
        ]
        column = pa.chunked_array(chunks)
        yield pa.table({"value": column, "row": np.arange(len(column))})


def test_rows_of_any_type_reach_their_partitions_in_order():
    numbers = np.random.default_rng(1)
    for table in tables(1, 600, [1, 9, 20]):
        keys, rows = numbers.integers(0, 3, len(table)), table.to_pylist()
        pieces = split(table, keys, 4)
        for partition, piece in enumerate(pieces):
            piece.validate(full=True)
            assert piece.schema == table.schema
            assert piece.to_pylist() == [
                it for it in rows if keys[it["row"]] == partition
            ]


def test_chunks_whose_categories_overflow_one_index_are_split():
    shops = [pd.Categorical([f"{town}{n}" for n in range(100)]) for town in "ab"]
    table = pa.table({"shop": pa.chunked_array(map(pa.array, shops))})
    for partition, piece in enumerate(split(table, np.arange(200) % 4, 4)):
        assert piece["shop"].to_pylist() == table["shop"].to_pylist()[partition::4]


def test_more_text_than_one_array_holds_is_split():
    chunks = [pa.array([letter * 2**25] * 2) for letter in "ab"] * 17
    pieces = split(pa.table({"text": pa.chunked_array(chunks)}), [0, 1] * 34, 2)
    for piece in pieces:
        assert [it.as_buffer()[-1] for it in piece["text"]] == list(b"ab" * 17)


def test_a_trimmed_piece_has_the_same_rows_and_types(monkeypatch):
    monkeypatch.setattr(_rows, "_SMALL_DICTIONARY_BYTES", 0)
    for table in tables(2, 600, [0, 9, 20]):
        for piece in table[1:4], table[5:], table[:0]:
            [got] = _ipc.decode(written([piece]))
            got.validate(full=True)
            assert got.to_pylist() == piece.to_pylist()
            # Arrow's format has no dictionary of an extension type.
            assert got.schema == pa.ipc.read_schema(piece.schema.serialize())


@pytest.mark.parametrize("outer", [None, *NESTS])
@pytest.mark.parametrize(
    "inner",
    [
        [pa.DictionaryArray, pa.string()],
        [pa.ListViewArray, pa.string()],
        [pa.string_view()],
    ],
)
def test_a_piece_costs_about_as_much_as_its_rows(outer, inner):
    shape = [outer, *inner] if outer else inner
    table = pa.table({"value": drawn(random.Random(1), shape, 2000)})
    [whole], [framing] = written([table]), written([table[:0]])
    for pieces in (
        split(table, np.arange(2000) % 20, 20),
        [table.slice(100 * p, 100) for p in range(20)],
    ):
        assert sum(len(it) - len(framing) for it in written(pieces)) < 3 * len(whole)


def test_small_or_ordered_dictionaries_stay_whole():
    for count, ordered in (20, False), (2000, True):
        sizes = pd.Categorical([5], range(count, 0, -1), ordered)
        [got] = _ipc.decode(written([pa.table({"size": sizes})]))
        assert got.to_pandas()["size"].array.equals(sizes)


def test_views_of_one_long_value_are_not_copied_apart():
    text = _rows.take(pa.array(["x" * 100_000], pa.string_view()), np.zeros(100, int))
    lists = pa.ListViewArray.from_arrays([0] * 100, [10_000] * 100, np.arange(10_000))
    for column in text, lists:
        [piece] = written([pa.table({"value": column})])
        assert len(piece) < 110_000
