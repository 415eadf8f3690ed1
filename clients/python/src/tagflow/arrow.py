"""Arrow tables as a shuffle's pieces. It needs `pyarrow` and `numpy`."""

from contextlib import suppress

import numpy as np
import numpy.typing as npt
import pyarrow as pa  # type: ignore[import-untyped]

from . import _exact, _order, _rows


def split(
    table: pa.Table, partition_of_row: npt.ArrayLike, partitions: int
) -> list[pa.Table]:
    """A table for each partition, with its rows in their order."""
    numbers = np.asarray(partition_of_row)
    order, spans = _sorting(numbers, len(table), partitions)
    if not len(table):
        return [table] * partitions
    _exact.check_types(table.schema)
    columns = []
    for field, column in zip(table.schema, table.columns):
        _exact.check_chunks(field.name, column)
        try:
            columns.append(_sorted(column, numbers, order))
        except pa.ArrowException as error:
            message = f"column {field.name!r} of {field.type} cannot be split: {error}"
            raise ValueError(message) from error
    ordered = pa.Table.from_arrays(columns, schema=table.schema) if columns else table
    return list(map(ordered.slice, *spans))


def _sorting(
    numbers: _rows.Rows, rows: int, partitions: int
) -> tuple[_rows.Rows, tuple[list[int], list[int]]]:
    """The rows in the order of their partitions, and each partition's span in that."""
    if numbers.shape != (rows,):
        raise ValueError(f"{rows} rows need as many partition numbers")
    if rows and (
        numbers.dtype.kind not in "iu"
        or not 0 <= numbers.min() <= numbers.max() < partitions
    ):
        raise ValueError(
            f"each row's partition must be an integer from 0 to {partitions - 1}"
        )
    # NumPy sorts integers of up to 16 bits in linear time.
    numbers = numbers.astype(np.min_scalar_type(partitions - 1))
    return np.argsort(numbers, kind="stable"), _spans(numbers, partitions)


def _sorted(
    column: pa.ChunkedArray, numbers: _rows.Rows, order: _rows.Rows
) -> pa.ChunkedArray:
    """One chunk if Arrow can make it, and otherwise one for each partition of each chunk."""
    with suppress(pa.ArrowException):
        # It would change an order, or fail late, after copying all that fits.
        if column.num_chunks == 1 or not (
            _order.is_in(column.type) or column.nbytes >= 2**31
        ):
            return column.take(order)
    start, pieces = 0, []
    for chunk in column.chunks:
        own, start = numbers[start : start + len(chunk)], start + len(chunk)
        ordered = _rows.take(chunk, np.argsort(own, kind="stable"))
        spans = enumerate(zip(*_spans(own, 0)))
        pieces += [(p, ordered.slice(*span)) for p, span in spans if span[1]]
    pieces.sort(key=lambda it: it[0])
    return pa.chunked_array([piece for _, piece in pieces], column.type)


def _spans(numbers: _rows.Rows, partitions: int) -> tuple[list[int], list[int]]:
    """Each partition's first row and its count, once the rows are sorted."""
    counts = np.bincount(numbers.astype(np.intp, copy=False), minlength=partitions)
    return (np.cumsum(counts) - counts).tolist(), counts.tolist()
