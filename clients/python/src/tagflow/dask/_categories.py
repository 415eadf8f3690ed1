"""A column's categories, with their order, must reach every partition. Each map sends them once to each host.

A piece has only the codes. Its field names the categories by their digest, so maps with the same ones share a copy.
"""

import hashlib
from collections.abc import Iterable, Mapping

import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]

from .. import _rows

_DIGEST = b"tagflow.categories"


def are_in(meta: pd.DataFrame) -> bool:
    levels = map(meta.index.get_level_values, range(meta.index.nlevels))
    kinds = [*meta.dtypes, *(level.dtype for level in levels)]
    return any(isinstance(kind, pd.CategoricalDtype) for kind in kinds)


def detach(table: pa.Table) -> tuple[pa.Table, pa.Table | None]:
    """The table with codes for its large dictionaries, and a row that has those, by digest."""
    found = {}
    for number, field in enumerate(table.schema):
        if not pa.types.is_dictionary(field.type):
            continue
        values = table[number].combine_chunks()
        if _rows.is_large(values.dictionary):
            whole = pa.LargeListArray.from_arrays(
                [0, len(values.dictionary)], values.dictionary
            )
            ordered = pa.array([field.type.ordered])
            row = pa.StructArray.from_arrays([whole, ordered], ["values", "ordered"])
            batch = pa.record_batch([row], ["categories"])
            digest = hashlib.sha256(batch.schema.serialize())
            digest.update(batch.serialize())
            found[digest.hexdigest()] = row
            metadata = (field.metadata or {}) | {_DIGEST: digest.hexdigest()}
            codes = field.with_type(field.type.index_type).with_metadata(metadata)
            table = table.set_column(number, codes, values.indices)
    return table, pa.table(found) if found else None


def by_digest(rows: Iterable[pa.Table]) -> dict[bytes, pa.StructScalar]:
    """It copies one of each, so that the others are freed."""
    columns = {name: table[name] for table in rows for name in table.column_names}
    return {name.encode(): it.take([0])[0] for name, it in columns.items()}


def attach(table: pa.Table, categories: Mapping[bytes, pa.StructScalar]) -> pa.Table:
    for number, field in enumerate(table.schema):
        metadata = dict(field.metadata or {})
        if digest := metadata.pop(_DIGEST, None):
            row = categories[digest]
            values = pa.DictionaryArray.from_arrays(
                table[number].combine_chunks(),
                row["values"].values,
                ordered=row["ordered"].as_py(),
            )
            field = pa.field(field.name, values.type, field.nullable, metadata or None)
            table = table.set_column(number, field, values)
    return table
