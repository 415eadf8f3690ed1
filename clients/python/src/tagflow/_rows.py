"""Takes rows from Arrow arrays of any type. Arrow's own `take` lacks views and runs, at any depth."""

from collections.abc import Callable

import numpy as np
import numpy.typing as npt
import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

Rows = npt.NDArray[np.intp]
Take = Callable[[pa.Array, Rows], pa.Array]

# By their names, since an older Arrow lacks them.
_VIEWS = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}


def take(values: pa.Array, rows: Rows) -> pa.Array:
    """The result may share buffers with all of `values`."""
    try:
        return values.take(rows)
    except pa.ArrowNotImplementedError:
        return _rebuild(values, rows, take)


def _rebuild(values: pa.Array, rows: Rows, take: Take) -> pa.Array:
    """Those rows in buffers of their own, over children that `take` gives."""
    kind, count = values.type, len(rows)
    if isinstance(kind, pa.BaseExtensionType):
        return pa.ExtensionArray.from_storage(kind, take(values.storage, rows))
    if plain := _VIEWS.get(str(kind)):
        first, end = (rows.min(), rows.max() + 1) if count else (0, 0)
        return values[first:end].cast(plain).take(rows - first).cast(kind)
    if types.is_run_end_encoded(kind):
        runs = np.searchsorted(values.run_ends, rows + values.offset, side="right")
        lasts = np.flatnonzero(np.diff(runs, append=-1))
        ends = pa.array(lasts + 1, kind.run_end_type)
        return _array(kind, count, [None], [ends, take(values.values, runs[lasts])])
    if types.is_union(kind):
        return _rebuild_union(values, rows, take)
    valid = values.is_valid().take(rows)
    if types.is_struct(kind):
        children = [take(values.field(n), rows) for n in range(kind.num_fields)]
        return _array(kind, count, valid.buffers()[1:], children)
    if types.is_fixed_size_list(kind):
        size = kind.list_size
        inner = ((rows + values.offset)[:, None] * size + np.arange(size)).ravel()
        return _array(kind, count, valid.buffers()[1:], [take(values.values, inner)])
    offsets = values.offsets.to_numpy()
    is_view = hasattr(values, "sizes")
    sizes = (values.sizes.to_numpy() if is_view else np.diff(offsets))[rows]
    sizes = sizes * valid.to_numpy(zero_copy_only=False)
    starts = np.concatenate([[0], np.cumsum(sizes, dtype=np.intp)])
    inner = np.repeat(offsets[rows] - starts[:-1], sizes) + np.arange(starts[-1])
    layout = [starts[:-1], sizes] if is_view else [starts]
    buffers = [pa.array(it, values.offsets.type).buffers()[1] for it in layout]
    children = [take(values.values, inner)]
    return _array(kind, count, [valid.buffers()[1], *buffers], children)


def _rebuild_union(values: pa.UnionArray, rows: Rows, take: Take) -> pa.Array:
    kind = values.type

    def own(buffer: int, dtype: type) -> Rows:
        return np.frombuffer(values.buffers()[buffer] or b"", dtype)[
            values.offset + rows
        ]

    codes = own(1, np.int8)
    if kind.mode == "sparse":
        children = [take(values.field(n), rows) for n in range(kind.num_fields)]
        return _array(kind, len(rows), [None, pa.py_buffer(codes)], children)
    old, new, children = own(2, np.int32), np.zeros(len(rows), np.int32), []
    for number, code in enumerate(kind.type_codes):
        inner = old[codes == code].astype(np.intp)
        new[codes == code] = np.arange(len(inner))
        children.append(take(values.field(number), inner))
    buffers = [None, pa.py_buffer(codes), pa.py_buffer(new)]
    return _array(kind, len(rows), buffers, children)


def _array(
    kind: pa.DataType, count: int, buffers: list[pa.Buffer], children: list[pa.Array]
) -> pa.Array:
    return pa.Array.from_buffers(kind, count, buffers, children=children)
