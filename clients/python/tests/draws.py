"""Seeded Arrow arrays of any type that the installed PyArrow has."""

import io

import numpy as np
import pyarrow as pa
from tagflow import _ipc

_CLASSES = "List LargeList ListView LargeListView FixedSizeList Map Struct"
NESTS = [
    *(it for it in _CLASSES.split() if hasattr(pa, it + "Array")),
    *("sparse", "dense", "RunEndEncoded", "Dictionary", "extension"),
]


class Length(pa.ExtensionType):
    """Arrow's test of equality leaves out its unit."""

    def __init__(self, storage, unit="m"):
        self.unit = unit
        super().__init__(storage, "example.length")

    def __arrow_ext_serialize__(self):
        return self.unit.encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, storage, serialized):
        return cls(storage, serialized.decode())


pa.register_extension_type(Length(pa.int8()))


def words(draw, count):
    texts = [f"{draw.random()}"[: draw.choice([3, 30])] for _ in range(count)]
    return [None if draw.random() < 0.2 else it for it in texts]


def leaves(draw, kind, count):
    if "string" in str(kind) or "binary" in str(kind):
        return pa.array(words(draw, count), kind)
    if kind == pa.null():
        return pa.nulls(count)
    numbers = [draw.choice([None, 0, 1, draw.randrange(100)]) for _ in range(count)]
    return pa.array(
        [it if it is None else bool(it) for it in numbers]
        if kind == pa.bool_()
        else numbers,
        kind,
    )


def drawn(draw, shape, count):
    """An array whose type is given by the list `shape`, and which is a slice at every depth."""
    skip, (outer, *inner) = draw.randrange(3), shape
    rows = count + skip
    if not inner:
        return leaves(draw, outer, rows)[skip:]
    mask = pa.array([draw.random() < 0.2 for _ in range(rows)], pa.bool_())
    sizes = np.array([draw.randrange(3) for _ in range(rows)], int)
    ends = np.concatenate([[0], np.cumsum(sizes)])
    values = drawn(draw, inner, 2 * rows + 1)
    codes = pa.array(sizes % 2, pa.int8())
    make = getattr(getattr(pa, f"{outer}Array", None), "from_arrays", None)

    def masked(kind, buffers, child):
        valid = pa.array(~np.array(mask, bool)).buffers()[1]
        return pa.Array.from_buffers(kind, rows, [valid, *buffers], children=[child])

    match outer:
        case "List" | "LargeList":
            whole = make(ends, values, mask=mask)
        case "ListView" | "LargeListView":
            starts = [draw.randrange(2 * rows - 1) for _ in range(rows)]
            whole = make(starts, sizes, values, mask=mask)
        case "FixedSizeList":
            whole = masked(pa.list_(values.type, 2), [], values[1:])
        case "Map":
            full = make(ends, np.arange(len(values)), values)
            whole = masked(full.type, full.buffers()[1:2], full.values)
        case "Struct":
            whole = make([sizes, values[:rows]], ["n", "x"], mask=mask)
        case "RunEndEncoded":
            whole = make(np.cumsum(sizes + 1), values[:rows])[:rows]
        case "Dictionary":
            whole = make(pa.array(ends[1:], mask=np.array(mask)), values)
        case "sparse":
            whole = pa.UnionArray.from_sparse(codes, [pa.array(sizes), values[:rows]])
        case "dense":
            places = pa.array(range(rows), pa.int32())
            whole = pa.UnionArray.from_dense(codes, places, [pa.array(sizes), values])
        case "extension":
            whole = pa.ExtensionArray.from_storage(Length(values.type), values[:rows])
    return whole[skip:]


def written(tables):
    """Each table as a piece."""
    file = io.BytesIO()
    sizes = list(_ipc.write(file, tables))
    file.seek(0)
    return [bytearray(file.read(size)) for size in sizes]
