"""Joins tables whose maps have each inferred their own types. No value may change.

Arrow chooses the common type, but it would round decimals, turn text into bytes, and fill in missing
fields. So each cast is checked here first. See journal/exact-values-in-python.md.
"""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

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


def concat(tables: list[pa.Table]) -> pa.Table:
    """The tables' rows in order. It raises `ValueError` for a column that cannot be joined exactly."""
    if not any(table.num_columns for table in tables):
        # Arrow's own call would drop rows that have no columns.
        batches = [batch for table in tables for batch in table.to_batches()]
        return pa.Table.from_batches(batches, pa.schema([]))
    first = tables[0].schema.remove_metadata()
    if all(first.equals(it.schema.remove_metadata(), True) for it in tables):
        return pa.concat_tables(tables)
    filled = [it for it in tables if len(it)] or [max(tables, key=_width)]
    # A piece with no rows has a say in the types, so that all partitions agree. But it fails nothing.
    if len(filled) < len(tables):
        with suppress(ValueError):
            return _promoted(tables)
    return _promoted(filled) if any(map(_width, filled)) else concat(filled)


def _width(table: pa.Table) -> int:
    return int(table.num_columns)


def _promoted(tables: list[pa.Table]) -> pa.Table:
    names = tables[0].column_names
    tables = [_in_order(table, names) for table in tables]
    fields, columns = zip(
        *(
            _joined([it.field(n) for it in tables], [it[n] for it in tables])
            for n in range(len(names))
        )
    )
    schema = pa.schema(fields, tables[0].schema.metadata)
    return pa.Table.from_arrays(columns, schema=schema)


def _in_order(table: pa.Table, names: list[str]) -> pa.Table:
    if table.column_names == names:
        return table
    own, wanted = Counter(table.column_names), Counter(names)
    if odd := (own - wanted) + (wanted - own):
        listed = ", ".join(map(repr, odd))
        raise ValueError(f"the pieces differ in their columns: some lack {listed}")
    if twice := wanted - Counter(set(names)):
        listed = ", ".join(map(repr, twice))
        raise ValueError(
            f"the pieces differ in their columns' order, and repeat {listed}"
        )
    return table.select(names)


def _joined(
    fields: list[pa.Field], parts: list[pa.ChunkedArray]
) -> tuple[pa.Field, pa.ChunkedArray]:
    cause = None
    try:
        # The first field gives its metadata, which must not be that of a column of no type.
        typed = sorted(fields, key=lambda it: types.is_null(it.type))
        schemas = [pa.schema([it]) for it in typed]
        [common] = pa.unify_schemas(schemas, promote_options="permissive")
        pairs = [
            (it, chunk) for it, part in zip(fields, parts) for chunk in part.chunks
        ]
        if all(_fits(chunk, it, common) for it, chunk in pairs):
            chunks = [_cast(chunk, common.type) for _, chunk in pairs]
            return common, pa.chunked_array(chunks, common.type)
    except (pa.ArrowInvalid, pa.ArrowTypeError, pa.ArrowNotImplementedError) as error:
        cause = error
    listed = " and ".join(dict.fromkeys(map(_described, fields)))
    raise ValueError(
        f"the pieces have column {fields[0].name!r} as {listed}, "
        "which cannot be joined without changing a value"
    ) from cause


def _cast(values: pa.Array, kind: pa.DataType) -> pa.Array:
    if values.type == kind:
        return values
    if values.null_count == len(values):
        return pa.nulls(len(values), kind)
    cast = values.cast(kind)
    # Arrow spoils a slice of structs that have a field of no type.
    cast.validate()
    return cast


def _fits(values: pa.Array, field: pa.Field, common: pa.Field) -> bool:
    """Whether a checked cast keeps each value. A pair of types that is not known to do so does not fit."""
    old, new = field.type, common.type
    if values.null_count == len(values):
        return True
    if _extension(field) != _extension(common):
        return False
    if types.is_dictionary(old) and types.is_dictionary(new):
        inner = (pa.field("", it.value_type) for it in (old, new))
        return _fits(values.dictionary, *inner)
    if types.is_struct(old) and types.is_struct(new):
        by_name = {it.name: it for it in new}
        wanted = list(new) if old == new else [by_name[it.name] for it in old]
        return old.num_fields == new.num_fields and all(
            map(_fits, values.flatten(), old, wanted)
        )
    if types.is_map(old) and types.is_map(new):
        return _fits(values.values, old.field(0), new.field(0))
    if isinstance(old, _LISTS) and isinstance(new, _LISTS):
        return _fits(values.flatten(), old.value_field, new.value_field)
    if old == new:
        return True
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


def _described(field: pa.Field) -> str:
    return " ".join([str(field.type), *map(repr, _extension(field))])
