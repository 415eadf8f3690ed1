"""A table from pandas names its columns' pandas types, and `to_pandas` converts to those.

So a joined table must not keep the first piece's, which could round or drop a later one's values.
"""

import json
import re
from collections.abc import Iterator
from typing import Any

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from ._casts import fits_float

_Entry = dict[str, Any]
_MASKED = re.compile(r"(U?Int|Float)\d+|boolean")
# In the place of a type's name, which pandas then quotes in a TypeError.
_REFUSAL = (
    "floats would round the integers of {}: "
    "give to_pandas ignore_metadata=True and types_mapper=pandas.ArrowDtype"
)


def described(table: pa.Table, pieces: list[pa.Table]) -> pa.Table:
    """The table that has been joined from these pieces, with pandas types that have all their values."""
    schemas = {it.schema.serialize().to_pybytes(): it.schema for it in pieces}.values()
    if not (whole := next(filter(None, (it.pandas_metadata for it in schemas)), None)):
        return table
    said: dict[str, list[tuple[pa.DataType, _Entry]]] = {}
    ranges = set()
    for schema in schemas:
        own = schema.pandas_metadata or {}
        entries = {_name(it): it for it in own.get("columns", [])}
        for field in schema:
            kinds = said.setdefault(field.name, [])
            kinds.append((field.type, entries.get(field.name, {})))
        ranges.add(str([it for it in own.get("index_columns", []) if _is_range(it)]))
    columns = dict(zip(table.column_names, table.columns))
    whole["columns"] = [
        _entry(it, columns[_name(it)], said[_name(it)]) if _name(it) in columns else it
        for it in whole["columns"]
    ]
    # A range labels the rows of one map.
    if len(ranges) > 1:
        whole["index_columns"] = [
            it for it in whole["index_columns"] if not _is_range(it)
        ]
    return _with_metadata(table, whole)


def never_rounding(table: pa.Table) -> pa.Table:
    """`to_pandas` makes floats of integers beside a null, which may be another piece's.

    pandas has a type for a column of both. For an index or a nested type, `to_pandas` is made to raise.
    """
    if b"pandas" not in (table.schema.metadata or {}):
        return table
    at_risk = {
        name: values
        for name, values in zip(table.column_names, table.columns)
        if any(it.null_count and _is_long(it) for it in _integers(values))
    }
    if not at_risk:
        return table
    whole = table.schema.pandas_metadata
    for entry in whole["columns"]:
        if (values := at_risk.get(name := _name(entry))) is None:
            continue
        if types.is_integer(values.type) and name not in whole["index_columns"]:
            if not entry["numpy_type"].endswith("[pyarrow]"):
                entry["numpy_type"] = _masked(values.type)
        elif any(map(_spoils_a_piece, _integers(values))):
            entry["numpy_type"] = _REFUSAL.format(name)
    return _with_metadata(table, whole)


def _integers(values: pa.ChunkedArray) -> Iterator[pa.ChunkedArray]:
    """Those of 64 bits, at any depth, with a chunk for each of the column's."""
    kind, chunks = values.type, values.chunks
    if kind in (pa.int64(), pa.uint64()):
        yield values
    elif types.is_struct(kind):
        for number, field in enumerate(kind):
            inner = [it.field(number) for it in chunks]
            yield from _integers(pa.chunked_array(inner, field.type))
    elif kind.num_fields == 1 and chunks and hasattr(chunks[0], "flatten"):
        inner = [it.values if types.is_map(kind) else it.flatten() for it in chunks]
        yield from _integers(pa.chunked_array(inner))


def _is_long(values: pa.Array | pa.ChunkedArray) -> bool:
    return not fits_float(values, pa.float64())


def _spoils_a_piece(values: pa.ChunkedArray) -> bool:
    """Whether the nulls of some chunks would round the integers of one that has none."""
    return bool(values.null_count) and any(
        _is_long(it) for it in values.chunks if not it.null_count
    )


def _with_metadata(table: pa.Table, whole: _Entry) -> pa.Table:
    metadata = (table.schema.metadata or {}) | {b"pandas": json.dumps(whole)}
    return table.replace_schema_metadata(metadata)


def _name(entry: _Entry) -> Any:
    return entry.get("field_name", entry["name"])


def _is_range(index: object) -> bool:
    return isinstance(index, dict)


def _entry(
    first: _Entry, values: pa.ChunkedArray, said: list[tuple[pa.DataType, _Entry]]
) -> _Entry:
    kind = values.type
    fitting = [entry for own, entry in said if entry and own == kind]
    names = [entry["numpy_type"] for _, entry in said if entry]
    has_gaps = any(types.is_null(own) for own, _ in said)
    if has_gaps and any(re.match(r"interval\[u?int", it) for it in names):
        raise ValueError(
            f"the pieces have column {_name(first)!r} as intervals of integers and as "
            "nulls, which pandas cannot join without changing a value"
        )
    # With this, Arrow's type decides.
    entry: _Entry = {"pandas_type": "object", "numpy_type": "object", "metadata": None}
    if fitting:
        entry = max(fitting, key=lambda it: it["numpy_type"].endswith("[pyarrow]"))
    if (masked := _masked(kind)) and not entry["numpy_type"].endswith("[pyarrow]"):
        if any(it.endswith("[pyarrow]") and it != "null[pyarrow]" for it in names):
            entry = entry | {"numpy_type": f"{kind}[pyarrow]"}
        elif any(map(_MASKED.fullmatch, names)):
            entry = entry | {"numpy_type": masked}
    return entry | {"name": first["name"], "field_name": _name(first)}


def _masked(kind: pa.DataType) -> str | None:
    """The type of pandas that has these values, and nulls beside them."""
    if types.is_integer(kind):
        return str(kind).replace("u", "U").replace("i", "I")
    return {"float": "Float32", "double": "Float64", "bool": "boolean"}.get(str(kind))
