"""Reads that check their bytes, and resume where a connection broke."""

import io
import operator
import struct
import uuid
from collections.abc import Callable, Generator, Iterator, Sequence
from http.client import HTTPResponse, IncompleteRead
from typing import TYPE_CHECKING, Generic, Protocol, TypeVar

from . import _buffers, _http
from ._crc32c import crc32c
from ._deadline import Deadline
from ._errors import DamagedError, TagflowError, UnreachableError
from ._refusals import WrongHostError
from ._retry import Retry
from ._types import FlowRange

if TYPE_CHECKING:
    from typing_extensions import Buffer

_CHUNK_BYTES = 1 << 20
_FRAME = struct.Struct(">IIQI")
_FAILED_FRAME = 2**64 - 1
# Flows that are being moved can send a reader back and forth.
_MOST_REDIRECTS = 8

B = TypeVar("B", bound="Buffer")
T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)


class Sink(Protocol[T_co]):
    """Where the bytes of one flow go."""

    def take(
        self, response: HTTPResponse, offset: int, length: int
    ) -> bytes | memoryview:
        """Reads that part of the flow, and gives it. A part that failed is taken again."""

    def result(self) -> T_co: ...


class LastChunk:
    """Keeps only the latest part."""

    def __init__(self, _length: int) -> None:
        self._chunk = b""

    def take(self, response: HTTPResponse, offset: int, length: int) -> bytes:
        self._chunk = _http.read_exactly(response, length)
        return self._chunk

    def result(self) -> bytes:
        return self._chunk


class WholeBytes:
    """Joins the parts in place, so that a flow is never in memory twice."""

    def __init__(self, length: int) -> None:
        self._joined = io.BytesIO(bytes(length))

    def take(self, response: HTTPResponse, offset: int, length: int) -> bytes:
        chunk = _http.read_exactly(response, length)
        self._joined.write(chunk)
        return chunk

    def result(self) -> bytes:
        return self._joined.getvalue()


class CallersBuffer(Generic[B]):
    """Has the socket write straight into a buffer."""

    def __init__(self, buffer: B, length: int) -> None:
        self._buffer, self._length = buffer, length
        self._view = memoryview(_buffers.plain(buffer) if length else bytearray()).cast(
            "B"
        )
        if self._view.readonly:
            raise TypeError("the buffer is read-only")
        if len(self._view) < length:
            raise ValueError(
                f"the flow has {length} bytes, and the buffer {len(self._view)}"
            )

    def take(self, response: HTTPResponse, offset: int, length: int) -> memoryview:
        part = self._view[offset : offset + length]
        _http.fill(response, part)
        return part

    def result(self) -> tuple[B, int]:
        return self._buffer, self._length


class Read:
    """One call's reading of a coflow."""

    def __init__(
        self, daemon: _http.Daemon, coflow: str, anywhere: bool, timeout: float
    ) -> None:
        self.daemon = daemon
        self.coflow = coflow
        self.deadline = Deadline(timeout)
        # What the end of the lease would do, by the latest answer: `deletes`, `fails` or `none`.
        self.lease = "deletes"
        self._anywhere = anywhere
        self._retry = Retry(daemon, self.deadline)
        self._roams = daemon.stands_for_local_cluster
        self._redirects = 0

    def whole(self, batch: int, index: int, new_sink: Callable[[int], Sink[T]]) -> T:
        *_, (sink, _) = self.parts(batch, index, new_sink)
        return sink.result()

    def parts(
        self, batch: int, index: int, new_sink: Callable[[int], Sink[T]]
    ) -> Generator[tuple[Sink[T], bool], None, None]:
        """Gives one flow's sink after each part, and whether that was the last. An empty flow has one part."""
        sink, offset, so_far, version, is_last = None, 0, 0, "", False
        reach = "&anywhere=true" if self._anywhere else ""
        flow = _http.coflow_path(self.coflow, f"/flows/{batch}/{index}")
        while not is_last:
            path = f"{flow}?offset={offset}{version}{reach}"
            try:
                with self.daemon.exchange("GET", path, None, self.deadline) as response:
                    self._begin(response, batch, index, offset)
                    end = offset + _number(response, "Content-Length")
                    expected = response.headers.get("Tagflow-Crc32c", "")
                    digest = response.headers["Tagflow-Digest"]
                    # A read that starts afresh may find another version, of another length.
                    if sink is None or offset == 0:
                        sink = new_sink(end)
                    while not is_last:
                        chunk = sink.take(
                            response, offset, min(end - offset, _CHUNK_BYTES)
                        )
                        offset, version = offset + len(chunk), f"&digest={digest}"
                        so_far = self._sum(chunk, so_far)
                        if is_last := offset == end:
                            self._check(so_far, expected)
                        yield sink, is_last
                        self._progressed()
            except TagflowError as error:
                self._recover(error)

    def flows(
        self, ranges: Sequence[FlowRange], new_sink: Callable[[int], Sink[T]]
    ) -> Generator[tuple[T, bool], None, None]:
        """Gives each flow whole, and whether it is the last."""
        done, total = 0, sum(flows.count for flows in ranges)
        path = _http.coflow_path(
            self.coflow, "/read?anywhere=true" if self._anywhere else "/read"
        )
        while done < total:
            rest = list(_after(ranges, done))
            body = _http.encode({"flows": rest, "checksums": True})
            try:
                with self.daemon.exchange(
                    "POST", path, body, self.deadline
                ) as response:
                    self._begin(response)
                    for name in _names(rest):
                        _, flow = self._frame(response, name.__eq__, new_sink)
                        if is_last := done + 1 == total:
                            _expect_end(response)
                        yield flow, is_last
                        done += 1
                        self._progressed()
            except TagflowError as error:
                self._recover(error)
                if (
                    isinstance(error, UnreachableError | WrongHostError)
                    and done < total
                ):
                    # Only a read of one flow resumes inside it, and each try may break.
                    # Nor need one host have all the flows.
                    due = next(_after(ranges, done))
                    yield (
                        self.whole(due.batch, due.index, new_sink),
                        done + 1 == total,
                    )
                    done += 1

    def partitions(
        self, first: int, end: int, batches: list[int] | None
    ) -> Generator[tuple[bytes, bool], None, None]:
        """Gives each flow's part of a range of partitions, and whether it is the last."""
        done, total, last = 0, 0, (-1, -1)
        path = _http.coflow_path(self.coflow, "/partitions")
        request = {"first": first, "end": end, "batches": batches, "checksums": True}
        while True:
            body = _http.encode(request | {"skip": done, "anywhere": self._anywhere})
            try:
                with self.daemon.exchange(
                    "POST", path, body, self.deadline
                ) as response:
                    self._begin(response, first, end, done, _summed(batches))
                    frames = done + _number(response, "Tagflow-Frames")
                    # A batch may have been withdrawn, and `skip` then leaves out a frame that has not come.
                    if done and frames != total:
                        raise DamagedError(
                            "the partitions have other senders than the read began with"
                        )
                    if not (total := frames):
                        _expect_end(response)
                    while done < total:
                        name, data = self._frame(response, last.__lt__, WholeBytes)
                        if done + 1 == total:
                            _expect_end(response)
                        done, last = done + 1, name
                        yield data, done == total
                        self._progressed()
                    return
            except TagflowError as error:
                self._recover(error)

    def _begin(self, response: HTTPResponse, *asked: int | str) -> None:
        """No checksum covers a request, and another flow's bytes come under their own."""
        words = (it if isinstance(it, str) else operator.index(it) for it in asked)
        subject = " ".join(map(str, [uuid.UUID(self.coflow), *words]))
        if response.headers.get("Tagflow-Subject", subject) != subject:
            raise DamagedError("the daemon has answered another request")
        self.lease = response.headers.get("Tagflow-Lease", "deletes")

    def _frame(
        self,
        response: HTTPResponse,
        is_due: Callable[[tuple[int, int]], bool],
        new_sink: Callable[[int], Sink[T]],
    ) -> tuple[tuple[int, int], T]:
        """The next flow's batch and index, and its bytes."""
        header = _http.read_exactly(response, _FRAME.size)
        batch, index, length, expected = _FRAME.unpack(header)
        if length == _FAILED_FRAME:
            raise _http.refusal(response.read())
        if not is_due((batch, index)):
            raise DamagedError("a flow came that was not due")
        sink, so_far = new_sink(length), 0
        for offset in range(0, length, _CHUNK_BYTES):
            chunk = sink.take(response, offset, min(length - offset, _CHUNK_BYTES))
            so_far = self._sum(chunk, so_far)
        self._check(so_far, str(expected))
        return (batch, index), sink.result()

    def _sum(self, data: bytes | memoryview, before: int) -> int:
        return crc32c(data, before) if self.daemon.is_checked else before

    def _check(self, found: int, expected: str) -> None:
        if self.daemon.is_checked and str(found) != expected:
            raise DamagedError("a flow's bytes do not make its checksum")

    def _progressed(self) -> None:
        self._retry.reset()
        self._redirects = 0

    def _recover(self, error: TagflowError) -> None:
        if (
            isinstance(error, WrongHostError)
            and self._roams
            and self._redirects < _MOST_REDIRECTS
        ):
            self._redirects += 1
            self.daemon = self.daemon.at(error.problem.host)
            self._retry = Retry(self.daemon, self.deadline)
        else:
            self._retry.pause_or_raise(error)


def _after(ranges: Sequence[FlowRange], skip: int) -> Iterator[FlowRange]:
    """The ranges without their first `skip` flows."""
    for flows in ranges:
        if not skip and flows.count:
            yield flows
        elif skip < flows.count:
            index = flows.index + skip * flows.stride
            yield FlowRange(index, flows.count - skip, flows.stride, flows.batch)
        skip = max(skip - flows.count, 0)


def _names(ranges: Sequence[FlowRange]) -> Iterator[tuple[int, int]]:
    """Each flow's batch and index."""
    for flows in ranges:
        for step in range(flows.count):
            yield flows.batch, flows.index + step * flows.stride


def _summed(batches: list[int] | None) -> int | str:
    if batches is None:
        return "all"
    return crc32c(struct.pack(f">{len(batches)}I", *batches))


def _number(response: HTTPResponse, header: str) -> int:
    if not (text := response.headers.get(header, "")).isdecimal():
        raise DamagedError(f"the answer has no number in {header}")
    return int(text)


def _expect_end(response: HTTPResponse) -> None:
    """No checksum covers the count of frames."""
    if response.read(1):
        raise DamagedError("bytes came after the last flow")
    if response.length:
        raise IncompleteRead(b"")
