"""The Arrow types that come back from a piece exactly as they were. See journal/exact-values-in-python.md."""

from collections.abc import Iterator

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

# By the names of Arrow's type IDs, since an older Arrow lacks some.
_LISTED = """
    NA BOOL INT8 INT16 INT32 INT64 UINT8 UINT16 UINT32 UINT64 HALF_FLOAT FLOAT DOUBLE
    DECIMAL32 DECIMAL64 DECIMAL128 DECIMAL256
    DATE32 DATE64 TIME32 TIME64 TIMESTAMP DURATION
    INTERVAL_MONTHS INTERVAL_DAY_TIME INTERVAL_MONTH_DAY_NANO
    STRING LARGE_STRING STRING_VIEW BINARY LARGE_BINARY BINARY_VIEW FIXED_SIZE_BINARY
    LIST LARGE_LIST LIST_VIEW LARGE_LIST_VIEW FIXED_SIZE_LIST MAP STRUCT
    SPARSE_UNION DENSE_UNION RUN_END_ENCODED DICTIONARY
"""
_VERSION = int(pa.__version__.partition(".")[0])
if _VERSION < 18:
    raise ImportError(f"tables need PyArrow 18 or later, and this is {pa.__version__}")
# Before these versions of PyArrow, it changes their values or fails.
_SINCE = {"STRING_VIEW": 19, "BINARY_VIEW": 19, "SPARSE_UNION": 25}
# It spoils an extension type around these until version 27.
_BARE = "SPARSE_UNION DENSE_UNION RUN_END_ENCODED STRING_VIEW BINARY_VIEW"


def _ids(names: str) -> set[int | None]:
    known = (it for it in names.split() if _SINCE.get(it, 0) <= _VERSION)
    return {getattr(pa.lib, f"Type_{it}", None) for it in known}


_IDS, _BARE_IDS = _ids(_LISTED), _ids(_BARE if _VERSION < 27 else "")


def within(kind: pa.DataType) -> Iterator[pa.DataType]:
    """The type, and all that it is made of."""
    yield kind
    if is_extension(kind):
        yield from within(kind.storage_type)
    elif types.is_dictionary(kind):
        yield from within(kind.value_type)
    else:
        for number in range(kind.num_fields):
            yield from within(kind.field(number).type)


def is_extension(kind: pa.DataType) -> bool:
    return isinstance(kind, pa.BaseExtensionType)


def is_exact(kind: pa.DataType) -> bool:
    return all(map(_is_listed, within(kind)))


def _is_listed(kind: pa.DataType) -> bool:
    # A field of Arrow's format has room for one extension type, around one dictionary.
    if is_extension(kind):
        return not (
            is_extension(kind.storage_type) or kind.storage_type.id in _BARE_IDS
        )
    if types.is_dictionary(kind):
        values = kind.value_type
        return not (is_extension(values) or types.is_dictionary(values))
    return kind.id in _IDS


def parameters(kind: pa.DataType) -> list[bytes]:
    """What Arrow's test of equality leaves out, for extension types that are written in Python."""
    inner = (it for it in within(kind) if isinstance(it, pa.ExtensionType))
    return [it.__arrow_ext_serialize__() for it in inner]


def is_same(one: pa.DataType, other: pa.DataType) -> bool:
    return bool(one == other) and parameters(one) == parameters(other)


def with_parameters(schema: pa.Schema) -> list[int]:
    """The columns whose types can be equal for Arrow, and yet differ."""
    return [number for number, kind in enumerate(schema.types) if parameters(kind)]


def check_types(schema: pa.Schema) -> None:
    for field in schema:
        if not is_exact(field.type):
            raise ValueError(
                f"column {field.name!r} has {field.type}, which would not come back "
                f"as it is from PyArrow {_VERSION}"
            )


def check_chunks(name: str, column: pa.ChunkedArray) -> None:
    """Arrow writes and joins a column's chunks under one type."""
    if (own := parameters(column.type)) and any(
        parameters(chunk.type) != own for chunk in column.chunks
    ):
        raise ValueError(
            f"column {name!r} has chunks of {column.type} with different parameters"
        )
