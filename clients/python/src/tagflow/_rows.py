"""Takes rows from Arrow arrays of any type. Arrow's own `take` lacks views and runs, at any depth.

Its writer sends a slice's whole dictionary, and all that is behind its views, so those are trimmed here too.
"""

from collections.abc import Callable

import numpy as np
import numpy.typing as npt
import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from . import _exact

Rows = npt.NDArray[np.intp]
Take = Callable[[pa.Array, Rows], pa.Array]

# By their names, since an older Arrow lacks them.
_VIEWS = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}
_VIEW = np.dtype([("length", np.int32), ("rest", "V12")])
# A dictionary of this size costs about as much as the rest of a piece's framing.
_SMALL_DICTIONARY_BYTES = 1 << 10


def take(values: pa.Array, rows: Rows) -> pa.Array:
    """The result may share buffers with all of `values`."""
    try:
        return values.take(rows)
    except pa.ArrowNotImplementedError:
        return _rebuild(values, rows, take)


def trim(table: pa.Table) -> pa.Table:
    """The same rows and types, without the values that only other rows use."""
    for number, (field, column) in enumerate(zip(table.schema, table.columns)):
        if shares_values(field.type):
            chunks = [_trimmed(it, np.arange(len(it))) for it in column.chunks]
            table = table.set_column(
                number, field, pa.chunked_array(chunks, field.type)
            )
    return table


def shares_values(kind: pa.DataType) -> bool:
    """Whether it has a dictionary or views, at any depth."""
    return any(
        types.is_dictionary(it) or str(it) in _VIEWS or _is_list_view(it)
        for it in _exact.within(kind)
    )


def is_large(dictionary: pa.Array) -> bool:
    return bool(dictionary.get_total_buffer_size() > _SMALL_DICTIONARY_BYTES)


def _is_list_view(kind: pa.DataType) -> bool:
    return type(kind).__name__.endswith("ListViewType")


def _views(values: pa.Array) -> npt.NDArray[np.void]:
    end = values.offset + len(values)
    return np.frombuffer(values.buffers()[1] or b"", _VIEW, end)[values.offset :]


def _trimmed(values: pa.Array, rows: Rows) -> pa.Array:
    """Views that overlap may be smaller as they are, and then stay so."""
    kind = values.type
    if not shares_values(kind):
        return take(values, rows)
    if types.is_dictionary(kind):
        taken = values.take(rows)
        # Readers could not merge parts of an order.
        if kind.ordered or not is_large(values.dictionary):
            return taken
        codes = taken.indices.fill_null(0).to_numpy()
        is_null = taken.indices.is_null().to_numpy(zero_copy_only=False)
        used = np.unique(codes[~is_null]).astype(np.intp)
        indices = pa.array(
            np.searchsorted(used, codes) * ~is_null, kind.index_type, mask=is_null
        )
        return pa.DictionaryArray.from_arrays(
            indices, _trimmed(values.dictionary, used)
        )
    if plain := _VIEWS.get(str(kind)):
        taken = take(values, rows)
        shared = sum(it.size for it in taken.buffers()[2:])
        own = _views(taken)["length"][taken.is_valid().to_numpy(zero_copy_only=False)]
        return taken.cast(plain).cast(kind) if own.sum() < min(shared, 2**31) else taken
    if _is_list_view(kind) and values.sizes.to_numpy()[rows].sum() > len(values.values):
        return values.take(rows)
    return _rebuild(values, rows, _trimmed)


def _rebuild(values: pa.Array, rows: Rows, take: Take) -> pa.Array:
    """Those rows in buffers of their own, over children that `take` gives."""
    kind, count = values.type, len(rows)
    if isinstance(kind, pa.BaseExtensionType):
        return pa.ExtensionArray.from_storage(kind, take(values.storage, rows))
    if str(kind) in _VIEWS:
        views = pa.py_buffer(_views(values)[rows])
        valid = values.is_valid().take(rows).buffers()[1]
        return _array(kind, count, [valid, views, *values.buffers()[2:]], [])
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
    is_view = _is_list_view(kind)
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
        whole: Rows = np.frombuffer(values.buffers()[buffer] or b"", dtype)
        return whole[values.offset :][rows]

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
    # Up to version 25, Arrow ends the process if a map's entries have such a buffer, even with no null.
    if buffers[0] is not None:
        valid = pa.Array.from_buffers(pa.bool_(), count, [None, buffers[0]])
        if not valid.false_count:
            buffers = [None, *buffers[1:]]
    return pa.Array.from_buffers(kind, count, buffers, children=children or None)
