"""The two files of one attempt at a map: its pieces, and their index."""

import itertools
import operator
import os
import secrets
import struct
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, BinaryIO

from . import _buffers

# Arrow tables, or bytes of any kind: one for each partition, or some by their partition's number.
Pieces = Iterable[Any] | Mapping[int, Any]


class MapFiles:
    """Making one writes them. If that fails, it leaves nothing."""

    def __init__(
        self, directory: Path, map: int, pieces: Pieces, partitions: int
    ) -> None:
        self.map = map
        self.data = directory / f"{map}-{secrets.token_hex(16)}"
        self.index = self.data.with_suffix(".index")
        ordered = _in_order(pieces, partitions)
        # A generator or a lazy mapping may use a piece's memory again, so each is written before the next is made.
        groups = [ordered] if type(pieces) in (list, tuple, dict) else zip(ordered)
        with ExitStack() as unless_whole:
            unless_whole.callback(self.delete)
            with _synced(self.data) as file:
                sizes = _write_pieces(file, groups)
                self._offsets = list(itertools.accumulate(sizes, initial=0))
            with _synced(self.index) as file:
                file.write(struct.pack(f">{partitions + 1}Q", *self._offsets))
            unless_whole.pop_all()

    @property
    def sizes(self) -> list[int]:
        return [end - start for start, end in itertools.pairwise(self._offsets)]

    def piece(self, partition: int) -> bytes:
        start, end = self._offsets[partition : partition + 2]
        if start == end:
            return b""
        with self.data.open("rb") as file:
            file.seek(start)
            if len(piece := file.read(end - start)) != end - start:
                raise EOFError(f"{self.data} has been cut short")
        return piece

    def delete(self) -> None:
        for path in self.data, self.index:
            path.unlink(missing_ok=True)


def within(number: int, count: int, what: str) -> int:
    if not 0 <= (number := operator.index(number)) < count:
        raise IndexError(f"the shuffle has {count} {what}s, and no {what} {number}")
    return number


@contextmanager
def _synced(path: Path) -> Iterator[BinaryIO]:
    """Only the descriptor that wrote a file is sure to hear that the disk has lost its bytes."""
    with path.open("xb", buffering=1 << 18) as file:
        yield file
        file.flush()
        os.fsync(file)


def _in_order(pieces: Pieces, partitions: int) -> Iterator[Any]:
    if isinstance(pieces, Mapping):
        # A key that stands for an integer, as Arrow's do, need not equal it.
        given, keys = pieces, {within(it, partitions, "partition"): it for it in pieces}
        if len(keys) != len(given):
            raise ValueError("a map gives two pieces for one partition")
        pieces = (given[keys[p]] if p in keys else b"" for p in range(partitions))
    count = 0
    for count, piece in enumerate(pieces, 1):
        if count > partitions:
            break
        yield piece
    if count != partitions:
        raise ValueError(f"a map must give {partitions} pieces, or a mapping")


def _write_pieces(file: BinaryIO, groups: Iterable[Iterable[Any]]) -> Iterator[int]:
    for pieces in groups:
        for is_table, run in itertools.groupby(
            pieces, lambda it: hasattr(it, "schema")
        ):
            if is_table:
                # Only a shuffle of tables needs Arrow.
                from . import _ipc

                yield from _ipc.write(file, run)
            else:
                yield from map(file.write, map(_buffers.plain, run))
