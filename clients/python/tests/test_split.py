"""`split` takes any table that Arrow can write, and a piece costs about as much as its own rows."""

import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from draws import NESTS, drawn, written
from tagflow import _exact, _ipc, _rows
from tagflow.arrow import split

LEAVES = [pa.string(), pa.string_view(), pa.binary_view()]


def tables(seed, count, rows):
    draw = random.Random(seed)
    for _ in range(count):
        shape = [*draw.sample(NESTS, draw.randrange(4)), draw.choice(LEAVES)]
        chunks = [
            drawn(draw, shape, draw.choice(rows)) for _ in range(draw.randint(1, 3))
        ]
        column = pa.chunked_array(chunks)
        if _exact.is_exact(column.type):
            yield pa.table({"value": column, "row": np.arange(len(column))})
        else:
            assert "extension" in shape, shape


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
            assert got.schema == piece.schema


@pytest.mark.parametrize("outer", [None, *NESTS])
@pytest.mark.parametrize(
    "inner",
    [
        ["Dictionary", pa.string()],
        ["ListView", pa.string()],
        [pa.string_view()],
    ],
)
def test_a_piece_costs_about_as_much_as_its_rows(outer, inner):
    # Arrow cannot read a dictionary of a dictionary.
    shape = (
        inner if outer is None or outer == inner[0] == "Dictionary" else [outer, *inner]
    )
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
