"""Arrow tables as a shuffle's pieces. It needs `pyarrow` and `numpy`."""

import itertools

import numpy as np
import numpy.typing as npt
import pyarrow as pa  # type: ignore[import-untyped]


def split(
    table: pa.Table, partition_of_row: npt.ArrayLike, partitions: int
) -> list[pa.Table]:
    """A table for each partition, with its rows in their order."""
    numbers = np.asarray(partition_of_row)
    if numbers.shape != (len(table),):
        raise ValueError(f"{len(table)} rows need as many partition numbers")
    if not len(table):
        return [table] * partitions
    if (
        numbers.dtype.kind not in "iu"
        or not 0 <= numbers.min() <= numbers.max() < partitions
    ):
        raise ValueError(
            f"each row's partition must be an integer from 0 to {partitions - 1}"
        )
    # NumPy sorts integers of up to 16 bits in linear time.
    numbers = numbers.astype(np.min_scalar_type(partitions - 1))
    ordered = table.take(np.argsort(numbers, kind="stable"))
    counts = np.bincount(numbers, minlength=partitions).tolist()
    return list(map(ordered.slice, itertools.accumulate(counts, initial=0), counts))
