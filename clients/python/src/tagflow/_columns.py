"""Joins tables whose maps have each inferred their own types. No value may change.

Arrow chooses the common type, and each cast to it is checked first. See journal/exact-values-in-python.md.
"""

from collections import Counter
from contextlib import suppress

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from . import _casts, _exact, _order, _pandas


def concat(tables: list[pa.Table]) -> pa.Table:
    """The tables' rows in order. It raises `ValueError` for a column that cannot be joined exactly."""
    if not any(table.num_columns for table in tables):
        # Arrow's own call would drop rows that have no columns.
        batches = [batch for table in tables for batch in table.to_batches()]
        return pa.Table.from_batches(batches, pa.schema([]))
    filled = [it for it in tables if len(it)] or [max(tables, key=_width)]
    # A piece with no rows has a say in the types, so that all partitions agree. But it fails nothing.
    if len(filled) < len(tables):
        with suppress(ValueError):
            return _whole(tables)
    return _whole(filled) if any(map(_width, filled)) else concat(filled)


def _whole(tables: list[pa.Table]) -> pa.Table:
    first = tables[0].schema
    bare, subtle = first.remove_metadata(), _exact.with_parameters(first)
    is_alike = all(
        bare.equals(it.schema.remove_metadata(), True)
        and all(_exact.is_same(first[n].type, it.field(n).type) for n in subtle)
        for it in tables
    )
    table = pa.concat_tables(tables) if is_alike else _promoted(tables)
    if not (is_alike and all(first.metadata == it.schema.metadata for it in tables)):
        table = _pandas.described(table, tables)
    _exact.check_types(table.schema)
    return _pandas.never_rounding(_order.in_one_order(table))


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
        if all(_casts.fits(chunk, it, common) for it, chunk in pairs):
            chunks = [_casts.cast(chunk, common.type) for _, chunk in pairs]
            return common, pa.chunked_array(chunks, common.type)
    except (pa.ArrowInvalid, pa.ArrowTypeError, pa.ArrowNotImplementedError) as error:
        cause = error
    listed = " and ".join(dict.fromkeys(map(_casts.described, fields)))
    raise ValueError(
        f"the pieces have column {fields[0].name!r} as {listed}, "
        "which cannot be joined without changing a value"
    ) from cause
