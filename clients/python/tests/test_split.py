"""`split` takes any table that Arrow can write."""

import io
import random

import numpy as np
import pandas as pd
import pyarrow as pa
from tagflow import _ipc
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
