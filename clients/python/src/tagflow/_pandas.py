"""A table from pandas names its columns' pandas types, and `to_pandas` converts to those.

So a joined table must not keep the first piece's, which could round or drop a later one's values.
"""

import json
import re
from typing import Any

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from ._casts import fits_float

_Entry = dict[str, Any]
_MASKED = re.compile(r"(U?Int|Float)\d+|boolean")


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
        would_round = values.null_count and not fits_float(values, pa.float64())
        if any(it.endswith("[pyarrow]") and it != "null[pyarrow]" for it in names):
            entry = entry | {"numpy_type": f"{kind}[pyarrow]"}
        elif any(map(_MASKED.fullmatch, names)) or (
            types.is_integer(kind) and would_round
        ):
            entry = entry | {"numpy_type": masked}
    return entry | {"name": first["name"], "field_name": _name(first)}


def _masked(kind: pa.DataType) -> str | None:
    """The type of pandas that has these values, and nulls beside them."""
    if types.is_integer(kind):
        return str(kind).replace("u", "U").replace("i", "I")
    return {"float": "Float32", "double": "Float64", "bool": "boolean"}.get(str(kind))
