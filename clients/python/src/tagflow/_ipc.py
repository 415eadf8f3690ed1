"""Each piece that is a table is an Arrow IPC stream: its schema, its batches, and an end mark.

Every call into Arrow gives up the interpreter's lock, which among threads costs more than a small
piece's bytes do. So small pieces take as few calls as they can. See journal/python-shuffle.md.
"""

import itertools
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import BinaryIO

import pyarrow as pa  # type: ignore[import-untyped]

from . import _exact, _rows

_SMALL_ROWS = 1 << 13
_RUN_ROWS = 1 << 16
_SMALL_BYTES = 1 << 16
_END = b"\xff\xff\xff\xff\0\0\0\0"
_UINT16, _INT32, _INT64 = (struct.Struct(f"<{code}").unpack_from for code in "Hiq")
_MESSAGE_HEADER, _MESSAGE_BODY_LENGTH, _BATCH_LENGTH = 2, 3, 0


def write(file: BinaryIO, tables: Iterable[pa.Table | pa.RecordBatch]) -> Iterator[int]:
    """Appends the pieces, and gives each one's size."""
    run: list[pa.Table] = []
    rows, schema, is_plain, shares_values = 0, None, False, False
    subtle: list[int] = []
    for piece in tables:
        table = piece if isinstance(piece, pa.Table) else pa.Table.from_batches([piece])
        is_like = schema is not None and schema.equals(
            table.schema, check_metadata=True
        )
        if not is_like:
            schema = table.schema
            _exact.check_types(schema)
            subtle = _exact.with_parameters(schema)
            shares_values = any(map(_rows.shares_values, schema.types))
            is_plain = bool(schema) and not (shares_values or subtle)
        for number in subtle:
            _exact.check_chunks(table.field(number).name, table[number])
        is_small = is_plain and len(table) <= _SMALL_ROWS
        if run and not (is_like and is_small and rows < _RUN_ROWS):
            yield from _write_run(file, run)
            run, rows = [], 0
        if is_small:
            run.append(table)
            rows += len(table)
        else:
            before = file.tell()
            _write_stream(file, _rows.trim(table) if shares_values else table)
            yield file.tell() - before
    if run:
        yield from _write_run(file, run)


def _write_stream(sink: BinaryIO | pa.NativeFile, table: pa.Table) -> None:
    # With no options, the environment could choose an older format.
    options = pa.ipc.IpcWriteOptions(allow_64bit=True)
    with pa.ipc.new_stream(sink, table.schema, options=options) as stream:
        stream.write_table(table)


def _write_run(file: BinaryIO, tables: list[pa.Table]) -> Iterator[int]:
    """Encodes tables of one schema, with no dictionaries, as one stream, and cuts that into a stream for each."""
    sink = pa.BufferOutputStream()
    _write_stream(sink, pa.concat_tables(tables))
    messages = _messages(memoryview(sink.getvalue()))
    start, _ = next(messages)
    for table in tables:
        size, left = file.write(start), len(table)
        while left > 0:
            batch, rows = next(messages)
            size, left = size + file.write(batch), left - rows
        if left:
            raise RuntimeError("Arrow has put the rows of two tables in one batch")
        yield size + file.write(_END)


def _messages(stream: memoryview) -> Iterator[tuple[memoryview, int]]:
    """A stream's schema and then each batch, with its rows. The layout is that of Arrow's Message.fbs."""
    at = 0
    while header_bytes := _INT32(stream, at + 4)[0]:
        message = at + 8 + _INT32(stream, at + 8)[0]
        end = at + 8 + header_bytes + _long_field(stream, message, _MESSAGE_BODY_LENGTH)
        header = _field(stream, message, _MESSAGE_HEADER)
        batch = header + _INT32(stream, header)[0]
        yield stream[at:end], _long_field(stream, batch, _BATCH_LENGTH) if at else 0
        at = end


def _field(data: memoryview, table: int, number: int) -> int:
    """Where a FlatBuffers table has that field, or 0 if it is left out."""
    layout = table - _INT32(data, table)[0]
    if 4 + 2 * number >= _UINT16(data, layout)[0]:
        return 0
    offset: int = _UINT16(data, layout + 4 + 2 * number)[0]
    return offset and table + offset


def _long_field(data: memoryview, table: int, number: int) -> int:
    at = _field(data, table, number)
    return at and int(_INT64(data, at)[0])


def allocate(length: int) -> bytearray | pa.Buffer:
    return bytearray(length) if length < _SMALL_BYTES else pa.allocate_buffer(length)


def decode(pieces: Iterable[bytearray | pa.Buffer]) -> list[pa.Table]:
    """Neighbours with the same schema and metadata may become one table."""
    return [_read_stream(pa.BufferReader(stream)) for stream in _streams(pieces)]


def _read_stream(source: pa.BufferReader) -> pa.Table:
    table = pa.ipc.open_stream(source).read_all()
    if source.tell() != source.size():
        raise ValueError("a piece has more bytes after the end of its Arrow stream")
    return table


def first_schema(pieces: Iterable[bytearray | pa.Buffer]) -> pa.Schema:
    """That of the first piece that is a table with columns. It reads no further."""
    for piece in filter(len, pieces):
        with suppress(pa.ArrowInvalid, OSError):
            if schema := pa.ipc.open_stream(piece).schema:
                return schema
    return pa.schema([])


def empty(schema: pa.Schema) -> pa.Table:
    return pa.Table.from_batches([], schema)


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
