"""The types of pandas that travel as Arrow arrays. Arrow infers nothing: the reader is told the type, and rebuilds it."""

from contextlib import suppress
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]

from .. import _exact, _order

_MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)


def is_listed(dtype: Any) -> bool:
    if isinstance(dtype, np.dtype):
        return dtype.kind in "biufMm" and dtype.isnative and dtype.itemsize <= 8
    if type(dtype) is pd.ArrowDtype:
        # The reader may not have registered an extension type.
        kinds = list(_exact.within(dtype.pyarrow_dtype))
        return _exact.is_exact(kinds[0]) and not any(map(_exact.is_extension, kinds))
    if type(dtype) is pd.StringDtype:
        return bool(dtype.storage == "pyarrow")
    return (
        type(dtype) in (pd.CategoricalDtype, pd.DatetimeTZDtype)
        or dtype.construct_array_type() in _MASKED
    )


def is_same(one: Any, other: Any) -> bool:
    """pandas' own test leaves out the order of categories, and the parameters of extension types."""
    if one is other or type(one) is not type(other):
        return one is other
    if isinstance(one, pd.ArrowDtype):
        return _exact.is_same(one.pyarrow_dtype, other.pyarrow_dtype)
    if isinstance(one, pd.DatetimeTZDtype):
        return bool(one.unit == other.unit and one.tz == other.tz)
    return not isinstance(one, pd.CategoricalDtype) and bool(one == other)


def to_arrow(values: pd.Series) -> pa.Array | pa.ChunkedArray:
    dtype = values.dtype
    if isinstance(dtype, pd.CategoricalDtype):
        return pa.array(values.array.codes)
    if isinstance(dtype, pd.ArrowDtype | pd.StringDtype):
        return values.array.__arrow_array__()
    if dtype.kind in "Mm":
        return pa.array(values.array.asi8)
    return pa.array(values.to_numpy() if isinstance(dtype, np.dtype) else values.array)


def from_arrow(values: pa.ChunkedArray, dtype: Any) -> pd.Series:
    """It shares no memory with the pieces, if Arrow can join them."""
    if isinstance(dtype, pd.ArrowDtype):
        # Some types cannot be joined, and so would change an order.
        with suppress(pa.ArrowException):
            if not _order.is_in(values.type):
                values = pa.chunked_array([pa.concat_arrays(values.chunks)])
        return series(pd.arrays.ArrowExtensionArray(values))
    if isinstance(dtype, pd.StringDtype):
        whole = pa.concat_arrays(values.cast(pa.large_string()).chunks)
        return series(dtype.__from_arrow__(whole))
    if dtype.kind not in "MmO" and not isinstance(dtype, np.dtype):
        mask = values.is_null().to_numpy()
        plain = values.fill_null(pa.scalar(dtype.type(0))).to_numpy()
        return series(dtype.construct_array_type()(plain, mask, copy=True))
    plain = np.require(values.to_numpy(), requirements="W")
    if isinstance(dtype, pd.CategoricalDtype):
        return series(pd.Categorical.from_codes(plain, dtype=dtype))
    if isinstance(dtype, pd.DatetimeTZDtype):
        instants = pd.array(plain.view(f"M8[{dtype.unit}]")).tz_localize("UTC")
        return series(instants.tz_convert(dtype.tz))
    return series(plain.view(dtype))


def series(array: Any) -> pd.Series:
    """Unless it is told the type, pandas infers one for objects."""
    dtype = array.dtype
    if type(array) is pd.arrays.NumpyExtensionArray:
        dtype = dtype.numpy_dtype
    return pd.Series(array, dtype=dtype, copy=False)
