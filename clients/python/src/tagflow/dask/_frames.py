"""Dataframes to Arrow and back, with the types that Dask's own shuffle gives."""

import json
import re
from typing import Any

import pandas as pd  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]
from dask.dataframe.dispatch import (
    from_pyarrow_table_dispatch,
    to_pyarrow_table_dispatch,
)
from pandas.core.dtypes.cast import find_common_type  # type: ignore[import-untyped]

from .. import _columns, arrow
from . import _categories, _exact


def split(
    frame: pd.DataFrame,
    meta: pd.DataFrame,
    column: str,
    drop_column: bool,
    partitions: int,
) -> tuple[list[pa.Table], pa.Table | None]:
    """A table for each partition that `column` can name. If `meta` has categories, the large ones come apart."""
    table = to_pyarrow_table_dispatch(frame, preserve_index=True)
    _exact.check_objects(frame, table)
    rest = table.drop_columns(column) if drop_column else table
    rest, categories = (
        _categories.detach(rest) if _categories.are_in(meta) else (rest, None)
    )
    return arrow.split(rest, frame[column].to_numpy(), partitions), categories


def to_frame(table: pa.Table, meta: pd.DataFrame) -> pd.DataFrame:
    if not table.num_columns:
        return meta.copy()
    frame = _to_pandas(table, meta)
    _exact.keep_digits(frame, table)
    _exact.check_floats(frame, table)
    changes = {}
    for column, wanted in meta.dtypes.items():
        both = frame[column].dtype, wanted
        # `meta` may not know a column's categories.
        if both[0] == wanted or all(
            isinstance(kind, pd.CategoricalDtype) for kind in both
        ):
            continue
        is_text = all(isinstance(kind, pd.StringDtype) for kind in both)
        changes[column] = wanted if is_text else find_common_type(list(both))
    if changes:
        frame = frame.astype(changes)
        _exact.check_floats(frame, table)
    return frame


def _to_pandas(table: pa.Table, meta: pd.DataFrame) -> Any:
    try:
        # Otherwise a column of strings would keep alive all the pieces that it came in.
        whole = table.combine_chunks()
        return from_pyarrow_table_dispatch(meta, whole, self_destruct=True)
    except pa.ArrowInvalid as error:
        # Arrow's error names no column, so each is tried alone.
        if table.num_columns > 1:
            for number in range(table.num_columns):
                _to_pandas(table.select([number]), meta)
            raise
        [field], described = table.schema, table.schema.pandas_metadata["columns"]
        kinds = {it["field_name"]: it["numpy_type"] for it in described}
        raise ValueError(
            f"column {field.name!r} has {field.type}, which does not fit "
            f"the {kinds[field.name]} of its first piece: {error}"
        ) from error


def join(pieces: list[pa.Table]) -> pa.Table:
    """The first piece names the pandas types, except where it would round a later one's nullable integers to floats."""
    table = _columns.concat(pieces)
    described = table.schema.pandas_metadata
    with_nulls = {
        field.name: str(field.type)
        for field, values in zip(table.schema, table.columns, strict=True)
        if pa.types.is_integer(field.type) and values.null_count
    }
    if not (described and with_nulls):
        return table
    plain = [
        column
        for column in described["columns"]
        if column["field_name"] in with_nulls
        and re.fullmatch(r"u?int\d+|object", column["numpy_type"])
    ]
    if not plain:
        return table
    # Nulls also come from objects. Dask makes those NaN, which compares unlike <NA>.
    nullable = {
        column["field_name"]: column["numpy_type"]
        for piece in pieces
        for column in piece.schema.pandas_metadata["columns"]
        if re.fullmatch(r"U?Int\d+|u?int\d+\[pyarrow]", column["numpy_type"])
    }
    for column in plain:
        if seen := nullable.get(column["field_name"]):
            kind = with_nulls[column["field_name"]]
            column["numpy_type"] = (
                f"{kind}[pyarrow]"
                if seen.endswith("[pyarrow]")
                else kind.replace("u", "U").replace("i", "I")
            )
    return table.replace_schema_metadata(
        table.schema.metadata | {b"pandas": json.dumps(described)}
    )
