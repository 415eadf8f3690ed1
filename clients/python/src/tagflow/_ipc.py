"""Each piece that is a table is an Arrow IPC stream: its schema, its batches, and an end mark.

Every call into Arrow gives up the interpreter's lock, which among threads costs more than a small
piece's bytes do. So small pieces take as few calls as they can. See journal/python-shuffle.md.
"""

import itertools
from collections.abc import Iterable, Iterator
from typing import BinaryIO

import pyarrow as pa  # type: ignore[import-untyped]

_SMALL_ROWS = 1 << 13
_SMALL_BYTES = 1 << 16
_END = b"\xff\xff\xff\xff\0\0\0\0"


class Writer:
    """Appends pieces to a file."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._schema: pa.Schema | None = None
        # That schema's message, unless its batches need dictionaries before them.
        self._start: pa.Buffer | None = None

    def write(self, table: pa.Table | pa.RecordBatch) -> int:
        """Returns the piece's size."""
        schema, file = table.schema, self._file
        if self._schema is None or not schema.equals(self._schema, check_metadata=True):
            self._schema = schema
            self._start = (
                None if any(map(_has_dictionary, schema.types)) else schema.serialize()
            )
        if self._start is None or len(table) > _SMALL_ROWS:
            before = file.tell()
            with pa.ipc.new_stream(file, schema) as stream:
                stream.write(table)
            return file.tell() - before
        batches = table.to_batches() if isinstance(table, pa.Table) else [table]
        messages = self._start, *(batch.serialize() for batch in batches), _END
        return sum(map(file.write, messages))


def _has_dictionary(kind: pa.DataType) -> bool:
    if isinstance(kind, pa.BaseExtensionType):
        return _has_dictionary(kind.storage_type)
    children = (kind.field(n).type for n in range(kind.num_fields))
    return pa.types.is_dictionary(kind) or any(map(_has_dictionary, children))


def allocate(length: int) -> bytearray | pa.Buffer:
    return bytearray(length) if length < _SMALL_BYTES else pa.allocate_buffer(length)


def join(pieces: Iterable[bytearray | pa.Buffer]) -> pa.Table:
    """The pieces' rows, in order. With no piece, the table has no columns."""
    tables = [pa.ipc.open_stream(stream).read_all() for stream in _streams(pieces)]
    return (
        pa.concat_tables(tables, promote_options="permissive")
        if tables
        else pa.table({})
    )


def _streams(
    pieces: Iterable[bytearray | pa.Buffer],
) -> Iterator[bytearray | pa.Buffer]:
    """Splices each run of small pieces that have the same schema into one stream."""
    for start, run in itertools.groupby(filter(len, pieces), _start_if_small):
        if start is None:
            yield from run
        else:
            middles = (memoryview(piece)[len(start) : -len(_END)] for piece in run)
            yield bytearray().join([start, *middles, _END])


def _start_if_small(piece: bytearray | pa.Buffer) -> bytearray | None:
    if not (isinstance(piece, bytearray) and piece.endswith(_END)):
        return None
    # A schema's message is a mark of 4 bytes, a length of 4, and that many more.
    return piece[: 8 + int.from_bytes(piece[4:8], "little")]
