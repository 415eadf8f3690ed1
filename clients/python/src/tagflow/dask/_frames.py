"""Dataframes to pieces and back, with no value changed. See journal/exact-values-in-python.md.

A piece has a field for each column, named by its place in `meta`, and then one for each level of the index.
A field has the column as an Arrow array, or else as a pickle in its first row.
"""

import functools
import itertools
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]

from .. import arrow
from . import _arrays, _pickles
from ._join import join
from ._pickles import Pickles

_LEVEL = "index"
# In a field's metadata: it is pickled, or it has this type and not that of `meta`.
_PICKLED, _TYPE = b"pickled", b"type"
# In the schema's: the index's names, whether it is a MultiIndex, and the frame's `attrs`.
_LABELS = b"labels"


def has_categories(meta: pd.DataFrame) -> bool:
    kinds = [*meta.dtypes, *(it.dtype for it in _levels(meta.index))]
    return any(isinstance(kind, pd.CategoricalDtype) for kind in kinds)


def split(
    frame: pd.DataFrame,
    meta: pd.DataFrame,
    column: str,
    drop_column: bool,
    partitions: int,
    pickles: Pickles,
) -> tuple[list[pa.Table], pa.Table | None]:
    """A table for each partition that `column` can name. If `meta` has categories, a row with the large types too."""
    numbers = frame[column].to_numpy()
    if drop_column:
        frame, meta = frame.drop(columns=column), meta.drop(columns=column)
    places = np.arange(frame.shape[1])
    if not frame.columns.equals(meta.columns):
        places = meta.columns.get_indexer(frame.columns)
    kinds = list(meta.dtypes)
    parts = [(str(n), it, kinds[n]) for n, (_, it) in zip(places, frame.items())]
    parts += [(_LEVEL, it, None) for it in _levels(frame.index)]
    apart: dict[str, bytes] | None = {} if has_categories(meta) else None
    order, cuts = arrow._sorting(numbers, len(frame), partitions)
    fields, columns = [], []
    for name, values, wanted in parts:
        if _arrays.is_listed(values.dtype):
            array = arrow._sorted(_chunked(_arrays.to_arrow(values)), numbers, order)
            is_wanted = _arrays.is_same(values.dtype, wanted)
            told = {} if is_wanted else {_TYPE: pickles.dump_type(values.dtype, apart)}
        else:
            array, told = _pickled(values, order, cuts, pickles), {_PICKLED: b""}
        fields.append(pa.field(name, array.type, metadata=told))
        columns.append(array)
    is_multi = isinstance(frame.index, pd.MultiIndex)
    labels = {_LABELS: pickles.dump((list(frame.index.names), is_multi, frame.attrs))}
    table = pa.Table.from_arrays(columns, schema=pa.schema(fields, labels))
    return list(map(table.slice, *cuts)), _pickles.as_row(apart) if apart else None


def _levels(index: pd.Index) -> list[pd.Series]:
    if not isinstance(index, pd.MultiIndex):
        return [_arrays.series(index.array)]
    # pandas' own way makes floats of integers beside nulls.
    return [
        join(
            name, [_arrays.series(pd.Categorical.from_codes(codes, level))], level.dtype
        )
        if (codes < 0).any() and not isinstance(level, pd.CategoricalIndex)
        else _arrays.series(index.get_level_values(number).array)
        for number, (name, level, codes) in enumerate(
            zip(index.names, index.levels, index.codes)
        )
    ]


def _chunked(values: pa.Array | pa.ChunkedArray) -> pa.ChunkedArray:
    return values if isinstance(values, pa.ChunkedArray) else pa.chunked_array([values])


def _pickled(
    values: pd.Series, order: Any, cuts: tuple[list[int], list[int]], pickles: Pickles
) -> pa.Array:
    array = values.to_numpy() if isinstance(values.dtype, np.dtype) else values.array
    rows: list[bytes | None] = [None] * len(values)
    for first, count in zip(*cuts):
        if count:
            rows[first] = pickles.dump(array.take(order[first : first + count]))
    return pa.array(rows, pa.large_binary())


def to_frame(
    pieces: list[pa.Table], meta: pd.DataFrame, pickles: Pickles
) -> pd.DataFrame:
    runs = _runs(pieces)
    if not runs:
        return meta.copy()
    kinds = list(meta.dtypes)
    columns: dict[int, list[pd.Series]] = {}
    indexes: list[list[pd.Series]] = []
    for run in runs:
        indexes.append([])
        for field, values in zip(run.schema, run.columns):
            if field.name == _LEVEL:
                indexes[-1].append(
                    join(None, _unpacked(field, values, None, pickles), None)
                )
            else:
                place = int(field.name)
                parts = _unpacked(field, values, kinds[place], pickles)
                columns.setdefault(place, []).extend(parts)
    whole = {n: join(meta.columns[n], it, kinds[n]) for n, it in columns.items()}
    load = functools.cache(pickles.load)
    names, are_multi, attrs = zip(*(load(it.schema.metadata[_LABELS]) for it in runs))
    index = _index(indexes, names, are_multi)
    frame = pd.DataFrame(whole, pd.RangeIndex(len(index)), copy=False)
    frame.index, frame.columns = index, meta.columns.take(list(whole))
    frame.attrs = attrs[0]
    return frame


def _runs(pieces: list[pa.Table]) -> list[pa.Table]:
    """Neighbours with one schema are rebuilt together."""
    runs = itertools.groupby(filter(len, pieces), lambda it: it.schema.serialize())
    return [pa.concat_tables(run) for _, run in runs]


def _unpacked(
    field: pa.Field, values: pa.ChunkedArray, wanted: Any, pickles: Pickles
) -> list[pd.Series]:
    told = field.metadata or {}
    if _PICKLED not in told:
        dtype = pickles.load_type(told[_TYPE]) if _TYPE in told else wanted
        return [_arrays.from_arrow(values, dtype)]
    arrays = (pickles.load(it.as_buffer()) for it in values.drop_null())
    # Making a series costs more than loading a small array.
    runs = itertools.groupby(
        arrays, lambda it: isinstance(it, np.ndarray) and it.dtype.str
    )
    return [
        _arrays.series(array)
        for is_plain, run in runs
        for array in ([np.concatenate(list(run))] if is_plain else run)
    ]


def _index(
    indexes: list[list[pd.Series]],
    names: tuple[list[Any], ...],
    are_multi: tuple[bool, ...],
) -> pd.Index:
    """As in `pandas.concat`, a level keeps its name only if all maps agree on it."""
    if len(set(zip(map(len, indexes), are_multi))) > 1:
        own = (_joined([it], None, multi) for it, multi in zip(indexes, are_multi))
        flat = [[_arrays.series(it.to_flat_index().array)] for it in own]
        return _joined(flat, None, False)
    agreed = [it[0] if len(set(it)) == 1 else None for it in zip(*names)]
    return _joined(indexes, agreed, are_multi[0])


def _joined(
    indexes: list[list[pd.Series]], names: list[Any] | None, is_multi: bool
) -> pd.Index:
    levels = []
    for name, parts in zip(names or itertools.repeat(None), zip(*indexes)):
        values = join(name, list(parts), None)
        levels.append(pd.Index(values, values.dtype, tupleize_cols=False).rename(name))
    if not is_multi:
        return levels[0]
    index = pd.MultiIndex.from_arrays(levels)
    for level, codes in zip(levels, index.codes):
        if level.dtype == object and level.inferred_type != "string":
            _refuse_twins(level, codes)
    return index


def _refuse_twins(level: pd.Index, codes: Any) -> None:
    """A MultiIndex keeps only one of the values that compare equal, such as `True` and 1."""
    kept: dict[int, str] = {}
    for code, value in zip(codes.tolist(), level):
        zone = getattr(value, "tzinfo", None)
        text = f"{value} in {zone}" if zone else str(value)
        if code >= 0 and kept.setdefault(code, text) != text:
            raise ValueError(
                f"the index level {level.name!r} cannot tell {kept[code]!r} from {text!r}"
            )
