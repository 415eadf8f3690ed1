"""Where Dask's way from pandas to Arrow and back would change a value, the value is kept or the query fails."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]

from .._columns import fits_float

_NULLABLE = {pa.int64(): pd.Int64Dtype(), pa.uint64(): pd.UInt64Dtype()}
_SEQUENCES = (list, tuple, set, np.ndarray)


def check_objects(frame: pd.DataFrame, table: pa.Table) -> None:
    """Arrow gives a column of objects one type: text beside bytes becomes bytes, and a time beside a date is cut."""
    for name, values, given in zip(table.column_names, table.columns, _parts(frame)):
        # Only text becomes text.
        if given.dtype != object or values.type in (pa.string(), pa.large_string()):
            continue
        for old, new in zip(given, values.to_pandas(integer_object_nulls=True)):
            if not _is_same(old, new):
                raise ValueError(
                    f"column {name!r} has objects that Arrow takes as {values.type}, "
                    f"which would change a {type(old).__name__} among them"
                )


def _is_same(old: Any, new: Any) -> bool:
    """As on stock Dask, every kind of sequence becomes an array, and all kinds of null are one."""
    if isinstance(old, Mapping) and isinstance(new, Mapping):
        return len(old) == len(new) and all(_is_same(old[it], new[it]) for it in new)
    if isinstance(old, _SEQUENCES) and isinstance(new, _SEQUENCES):
        if isinstance(old, np.ndarray) and old.dtype == new.dtype != object:  # type: ignore[union-attr]
            return True
        return all(map(_is_same, old, new))
    if pd.isna(old) is True:
        return pd.isna(new) is True
    return isinstance(old, pa.Scalar) or bool(old == new)


def keep_digits(frame: pd.DataFrame, table: pa.Table) -> None:
    """pandas makes floats of integers that are beside nulls. Those that it has rounded are put back."""
    columns = len(frame.columns)
    for number, (values, got) in enumerate(zip(table.columns, _parts(frame))):
        is_nested = got.dtype == object and pa.types.is_nested(values.type)
        if not (is_nested or got.dtype == float) or not _has_long_integers(values):
            continue
        if number < columns:
            exact = values.to_pandas(integer_object_nulls=True)
            frame.isetitem(number, exact.set_axis(frame.index))
        else:
            levels = _parts(frame)[columns:]
            exact = values.to_pandas(types_mapper=_NULLABLE.get)
            levels[number - columns] = pd.Index(exact).rename(got.name)
            frame.index = pd.MultiIndex.from_arrays(levels) if levels[1:] else levels[0]


def _has_long_integers(values: pa.ChunkedArray | pa.Array) -> bool:
    if pa.types.is_integer(values.type):
        return not fits_float(values, pa.float64())
    if isinstance(values, pa.ChunkedArray):
        return any(map(_has_long_integers, values.chunks))
    if pa.types.is_struct(values.type):
        return any(map(_has_long_integers, values.flatten()))
    return hasattr(values, "values") and _has_long_integers(values.values)


def check_floats(frame: pd.DataFrame, table: pa.Table) -> None:
    """A column may become floats because `meta` says so, or the first piece does."""
    for name, values, got in zip(table.column_names, table.columns, _parts(frame)):
        if got.dtype.kind != "f":
            continue
        kind = pa.array(got.array[:0]).type
        if pa.types.is_dictionary(values.type):
            values = values.cast(values.type.value_type)
        if not fits_float(values, kind):
            raise ValueError(
                f"column {name!r} has {values.type}, and the query takes it as "
                f"{got.dtype}, which would change a value"
            )


def _parts(frame: pd.DataFrame) -> list[Any]:
    """The columns and then the index's levels, as in the frame's table."""
    levels = map(frame.index.get_level_values, range(frame.index.nlevels))
    return [*(values for _, values in frame.items()), *levels]
