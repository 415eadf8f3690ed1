"""The casts that keep each value, or raise.

Arrow would also round decimals, turn text into bytes, and fill in missing fields.
"""

from collections.abc import Callable

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from . import _exact

_Test = Callable[[pa.DataType], bool]
_LISTS = (pa.ListType, pa.LargeListType, pa.FixedSizeListType)
_TEXT = (types.is_string, types.is_large_string)
_BYTES = (types.is_binary, types.is_large_binary, types.is_fixed_size_binary)
# Within each of these, a cast either keeps every value or raises.
_FAMILIES: tuple[tuple[_Test, ...], ...] = (
    (types.is_integer, types.is_decimal),
    _TEXT,
    _BYTES,
    (types.is_timestamp,),
    (types.is_date,),
    (types.is_time,),
    (types.is_duration,),
)
# The bits of a float's significand, by its width.
_PRECISION = {16: 11, 32: 24, 64: 53}
# A reader that lacks an extension type gets its plain storage, with these in the field's metadata.
_EXTENSION_KEYS = (b"ARROW:extension:name", b"ARROW:extension:metadata")


def cast(values: pa.Array, kind: pa.DataType) -> pa.Array:
    if _exact.is_same(values.type, kind):
        return values
    if values.null_count == len(values):
        return pa.nulls(len(values), kind)
    result = values.cast(kind)
    # Arrow spoils a slice of structs that have a field of no type.
    result.validate()
    return result


def fits(values: pa.Array, field: pa.Field, common: pa.Field) -> bool:
    """Whether a checked cast keeps each value. A pair of types that is not known to do so does not fit."""
    old, new = field.type, common.type
    if values.null_count == len(values):
        return True
    if _extension(field) != _extension(common):
        return False
    if types.is_dictionary(old) and types.is_dictionary(new):
        inner = (pa.field("", it.value_type) for it in (old, new))
        return old.ordered == new.ordered and fits(values.dictionary, *inner)
    if types.is_struct(old) and types.is_struct(new):
        by_name = {it.name: it for it in new}
        wanted = list(new) if old == new else [by_name[it.name] for it in old]
        return old.num_fields == new.num_fields and all(
            map(fits, values.flatten(), old, wanted)
        )
    if types.is_map(old) and types.is_map(new):
        return fits(values.values, old.field(0), new.field(0))
    if isinstance(old, _LISTS) and isinstance(new, _LISTS):
        return fits(values.flatten(), old.value_field, new.value_field)
    if old == new:
        return _exact.is_same(old, new)
    if types.is_floating(new):
        return fits_float(values, new)
    return getattr(old, "tz", None) == getattr(new, "tz", None) and any(
        all(any(test(it) for test in family) for it in (old, new))
        for family in _FAMILIES
    )


def fits_float(values: pa.Array | pa.ChunkedArray, kind: pa.DataType) -> bool:
    """Whether that type of float has each of the values exactly. Decimals never fit."""
    if values.null_count == len(values):
        return True
    if types.is_integer(values.type):
        # Loading this module takes a tenth of a second.
        import pyarrow.compute as pc  # type: ignore[import-untyped]

        ends = pc.min_max(values).as_py().values()
        return bool(max(map(abs, ends)) <= 2 ** _PRECISION[kind.bit_width])
    if not types.is_floating(values.type):
        return False
    return bool(
        values.type.bit_width <= kind.bit_width
        or values.cast(kind).cast(values.type).equals(values)
    )


def _extension(field: pa.Field) -> list[bytes]:
    metadata = field.metadata or {}
    return [metadata[key] for key in _EXTENSION_KEYS if key in metadata]


def described(field: pa.Field) -> str:
    details = _extension(field) + _exact.parameters(field.type)
    return " ".join([str(field.type), *map(repr, details)])
