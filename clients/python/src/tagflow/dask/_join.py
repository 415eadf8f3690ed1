"""Joins a column whose maps have given it different types.

It gets the common type of its parts and of `meta`, as on stock Dask, if that has every value. Otherwise it is of objects.
"""

import datetime
from contextlib import suppress
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]
from pandas.core.dtypes.cast import find_common_type  # type: ignore[import-untyped]

from .. import _casts, _columns, _order
from ._arrays import from_arrow, is_listed, is_same, series

_OBJECT = np.dtype(object)
_BLANK = (_OBJECT, pd.ArrowDtype(pa.null()))
_NUMBERS = {int, float, *(np.dtype(it).type for it in "bhilqBHILQefd")}
_NOT_NULL = (Decimal, complex, np.complexfloating)
_TIMES = {datetime.datetime, pd.Timestamp}
# What pandas and Arrow raise for a value that does not fit a type.
_MISFITS = (ValueError, TypeError, OverflowError, NotImplementedError)


def join(name: object, parts: list[pd.Series], wanted: Any) -> pd.Series:
    """`wanted` is the type in `meta`, or None if that has no say."""
    first = parts[0].dtype
    if _is_coded(wanted) and any(_is_coded(it.dtype) for it in parts):
        # `meta` may not know the categories.
        wanted = None
    others = [it.dtype for it in parts] + ([] if wanted is None else [wanted])
    is_arrow = all(type(it) is pd.ArrowDtype for it in others)
    if is_arrow:
        with suppress(ValueError):
            return _arrows(name, parts, wanted)
    elif all(is_same(first, it) for it in others):
        return _concat(parts)
    if not is_arrow and not is_same(wanted, _OBJECT):
        nulls = list(map(_nulls, parts))
        is_null = np.concatenate(nulls)
        present = [it[~null] for it, null in zip(parts, nulls)]
        if (whole := _typed(name, present, wanted, bool(is_null.any()))) is not None:
            with suppress(*_MISFITS):
                return _with_nulls(whole, is_null)
    return series(np.concatenate([_objects(it) for it in parts]))


def _nulls(part: pd.Series) -> Any:
    """pandas also takes a decimal or complex NaN for a null, which another type's would replace."""
    is_null = part.isna().to_numpy(copy=True)
    if part.dtype.kind == "c" or part.dtype == _OBJECT:
        is_null[is_null] = [not isinstance(it, _NOT_NULL) for it in part[is_null]]
    return is_null


def _is_coded(dtype: Any) -> bool:
    return isinstance(dtype, pd.CategoricalDtype)


def _concat(parts: list[pd.Series]) -> pd.Series:
    """Of one type."""
    if len(parts) == 1:
        return parts[0]
    if isinstance(parts[0].dtype, np.dtype):
        return series(np.concatenate([it.to_numpy() for it in parts]))
    return series(parts[0].array._concat_same_type([it.array for it in parts]))


def _arrows(name: object, parts: list[pd.Series], wanted: Any) -> pd.Series:
    columns = [it.array.__arrow_array__() for it in parts]
    if wanted is not None:
        columns.append(pa.chunked_array([], wanted.pyarrow_dtype))
    [whole] = _columns.concat([pa.table({str(name): it}) for it in columns]).columns
    return from_arrow(whole, pd.ArrowDtype(whole.type))


def _typed(
    name: object, parts: list[pd.Series], wanted: Any, had_nulls: bool
) -> pd.Series | None:
    """Joins parts that have no nulls, unless only objects can have them all."""
    coded = [it for it in parts if _is_coded(it.dtype)]
    if coded and wanted is None and sum(map(len, coded)) == sum(map(len, parts)):
        return _categorical(name, coded)
    parts = [_inferred(_decoded(it)) for it in parts]
    filled = [it for it in parts if len(it)]
    # A part that had only nulls has a say in the type, but costs the others nothing.
    voters = [it for it in parts if len(it) or it.dtype not in _BLANK]
    told = [] if wanted is None else [wanted]
    for kinds in (
        [it.dtype for it in voters] + told,
        [it.dtype for it in filled] + told,
        told,
    ):
        with suppress(*_MISFITS):
            if kinds and (common := _common(kinds, had_nulls)) != _OBJECT:
                cast = [_cast(it, common) for it in filled]
                return _concat(cast or [pd.Series([], dtype=common)])
    return None


def _common(kinds: list[Any], has_nulls: bool) -> Any:
    """The first is that of the first part, and the last that of `meta`."""
    if all(isinstance(it, pd.StringDtype) for it in kinds):
        return kinds[-1]
    # Stock Dask makes numbers nullable only if one of those two is.
    if all(isinstance(it, np.dtype) for it in (kinds[0], kinds[-1])):
        plain = find_common_type([getattr(it, "numpy_dtype", it) for it in kinds])
        if plain.kind == "f" or (plain.kind in "biu" and not has_nulls):
            return plain
    return find_common_type(kinds)


def _cast(part: pd.Series, dtype: Any) -> pd.Series:
    """It raises unless that cast is known to keep each value."""
    if is_same(part.dtype, dtype):
        return part
    # Arrow knows a zone only by its name, which may be another's.
    if isinstance(part.dtype, pd.DatetimeTZDtype) and isinstance(dtype, pd.ArrowDtype):
        raise TypeError(f"{dtype} may not have the zone of {part.dtype}")
    plain = (it for it in (part.dtype, dtype) if not isinstance(it, pd.StringDtype))
    if all(is_listed(it) and not _is_coded(it) for it in plain):
        old, new = pa.array(part), pa.array(part[:0].astype(dtype)).type
        chunks = old.chunks if isinstance(old, pa.ChunkedArray) else [old]
        fields = pa.field("", old.type), pa.field("", new)
        if all(_casts.fits(it, *fields) for it in chunks):
            # This raises for a value that is out of range.
            old.cast(new)
            return part.astype(dtype)
    raise TypeError(f"{dtype} may not have the values of {part.dtype}")


def _with_nulls(values: pd.Series, is_null: Any) -> pd.Series:
    if not is_null.any():
        return values
    if isinstance(values.dtype, np.dtype) and values.dtype.kind in "iu":
        # As on stock Dask. A filter would drop the row of an <NA>.
        values = _cast(values, np.dtype(float))
    places = np.where(is_null, -1, np.cumsum(~is_null) - 1)
    whole = series(values.array.take(places, allow_fill=True))
    if not is_same(whole.dtype, values.dtype):
        raise TypeError(f"{values.dtype} has no null")
    return whole


def _decoded(part: pd.Series) -> pd.Series:
    if not _is_coded(part.dtype):
        return part
    return series(part.array.categories.array.take(part.array.codes))


def _inferred(part: pd.Series) -> pd.Series:
    """Objects get a type only if they are plain numbers, flags, text or times."""
    if part.dtype != _OBJECT or not len(part):
        return part
    items = part.tolist()
    kinds = set(map(type, items))
    with suppress(*_MISFITS):
        if kinds == {str}:
            return part.astype(pd.StringDtype("pyarrow", np.nan))
        if kinds <= {bool, np.bool_}:
            return part.astype(bool)
        if kinds <= _NUMBERS:
            # NumPy's numbers round when they are compared.
            exact = [it.item() if isinstance(it, np.generic) else it for it in items]
            if (typed := part.infer_objects()).tolist() == exact:
                return typed
        if kinds <= _TIMES:
            clocks = list(map(_clock, items))
            if list(map(_clock, typed := part.infer_objects())) == clocks:
                return typed
    return part


def _clock(time: datetime.datetime) -> tuple[object, ...]:
    return time.isoformat(), time.tzinfo, time.fold


def _objects(part: pd.Series) -> Any:
    if part.dtype == _OBJECT:
        return part.to_numpy()
    if _is_coded(part.dtype):
        categories = _objects(series(part.array.categories.array))
        return np.append(categories, [np.nan])[part.array.codes]
    # pandas' own conversion makes floats of integers beside nulls, in lists.
    return np.fromiter(part, object, len(part))


def _categorical(name: object, parts: list[pd.Series]) -> pd.Series | None:
    """The categories are those of all parts."""
    kinds = {id(it.dtype): it.dtype for it in parts}
    stated = [it for it in kinds.values() if len(it.categories)] or [parts[0].dtype]
    listed = [series(it.categories.array) for it in stated]
    met = join(name, listed, None)
    numbers, whole = pd.Index(met, dtype=met.dtype, tupleize_cols=False).factorize()
    # Objects such as 1 and True would be one category.
    if met.dtype == _OBJECT and not all(map(_is_twin, met, whole.take(numbers))):
        return None
    orders = np.split(numbers, np.cumsum([len(it) for it in listed])[:-1])
    order = np.arange(len(whole))
    ordered = [it for it, kind in zip(orders, stated) if kind.ordered]
    if ordered and len(stated) > 1:
        order = _in_order(name, whole, ordered)
    places = {id(k): order.argsort()[it] for k, it in zip(stated, orders)}
    codes = [places[id(it.dtype)][it.array.codes] for it in parts if len(it)]
    dtype = pd.CategoricalDtype(whole.take(order), bool(ordered))
    all_codes = np.concatenate([np.zeros(0, int), *codes])
    return series(pd.Categorical.from_codes(all_codes, dtype=dtype))


def _is_twin(one: object, other: object) -> bool:
    return type(one) is type(other) and repr(one) == repr(other)


def _in_order(name: object, whole: pd.Index, orders: list[Any]) -> Any:
    """Categories that pandas infers are in rising order, and each map has those that it has met."""
    with suppress(TypeError):
        rising = whole.argsort()
        ranks = rising.argsort()
        if all((np.diff(ranks[it]) > 0).all() for it in orders):
            return rising
    order = _order.merged(name, (it.tolist() for it in orders))
    if len(order) < len(whole):
        raise ValueError(f"column {name!r} has categories that no map gives an order")
    return np.array(order)
