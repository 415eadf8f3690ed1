"""The client."""

import functools
import json
import math
import os
import secrets
import struct
import time
import uuid
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from http.client import HTTPResponse
from typing import Any

from . import _http
from ._crc32c import crc32c
from ._errors import (
    CoflowFailedError,
    DamagedError,
    RefusedError,
    TagflowError,
    UnreachableError,
)
from ._hold import ConnectedHold, Piece, drained
from ._types import (
    Estimate,
    Flow,
    FlowRange,
    Held,
    Move,
    Path,
    Shuffle,
    Status,
    Stock,
    Trouble,
    from_json,
    status_from_json,
    stock_from_json,
    to_json,
)

_DEFAULT_SOCKET = "/run/tagflow/api.sock"
_CHUNK_BYTES = 1 << 20
_FRAME = struct.Struct(">IIQI")
_FAILED_FRAME = 2**64 - 1
# Each poll renews the coflow's lease.
_POLL_SECONDS = 5.0
# The daemon cuts a longer one.
_LONGEST_WAIT_SECONDS = 600.0
# How long after a wait's timeout its last answer may come.
_GRACE_SECONDS = 1.0
# An attempt that lasted this long, at a daemon that had just answered, was waiting there.
_WORKING_SECONDS = 1.0
# How often a read that cannot be taken whole yet asks whether its coflow has a verdict.
_VERDICT_SECONDS = 1.0

_Pieces = Generator[Piece, None, None]


def new_id() -> str:
    """Makes the ID for a new coflow, without a daemon. `Client.new_id` is safer."""
    bits = time.time_ns() // 1_000_000 << 80 | 7 << 76 | secrets.randbits(12) << 64
    return str(uuid.UUID(int=bits | 2 << 62 | secrets.randbits(62)))


class Client:
    """A client of one daemon. Threads may share it.

    `socket` is a path, or a URL of `http` or `https`. It, `key` and `token` default to
    `TAGFLOW_SOCKET`, `TAGFLOW_KEY` and `TAGFLOW_TOKEN`. A call whose outcome is unknown
    is repeated for `patience` seconds, which rides out a restart of the daemon.
    """

    def __init__(
        self,
        socket: Path | None = None,
        *,
        key: str | None = None,
        token: str | None = None,
        patience: float = 30.0,
    ) -> None:
        default = os.environ.get("TAGFLOW_SOCKET", _DEFAULT_SOCKET)
        headers: dict[str, str | bytes] = {"Content-Type": "application/json"}
        if key := key or os.environ.get("TAGFLOW_KEY"):
            # As UTF-8, like the other clients. The HTTP library would use Latin-1.
            headers["Tagflow-Key"] = key.encode(errors="surrogateescape")
        if token := token or os.environ.get("TAGFLOW_TOKEN"):
            headers["Authorization"] = f"Bearer {token}"
        self._daemon = _http.Daemon(os.fspath(socket or default), headers, patience)

    def new_id(self) -> str:
        """Has the daemon issue the ID for a new coflow. It rests on no clock."""
        return str(json.loads(self._call("POST", "/v1/ids"))["id"])

    def submit(
        self,
        coflow: str,
        flows: Sequence[Flow] = (),
        shuffles: Sequence[Shuffle] = (),
        *,
        estimate: Estimate | None = None,
        label: str | None = None,
        lease_ms: int | None = None,
        priority: int | None = None,
        await_senders: bool = False,
        copies: int | None = None,
        wait: float = 0.0,
    ) -> Status:
        """Admits a whole coflow, as batch 0. `wait` is as for `status`."""
        body = {
            "estimate": estimate,
            "label": label,
            "lease_ms": lease_ms,
            "priority": priority,
            "await_senders": await_senders,
            "copies": copies,
        }
        return self._status("PUT", coflow, _query(wait), body | _batch(flows, shuffles))

    def open(
        self,
        coflow: str,
        *,
        estimate: Estimate | None = None,
        label: str | None = None,
        lease_ms: int | None = None,
        priority: int | None = None,
        await_senders: bool = False,
        copies: int | None = None,
    ) -> Status:
        """Admits a coflow whose flows come later, through `add` and then `seal`."""
        body = {
            "open": True,
            "estimate": estimate,
            "label": label,
            "lease_ms": lease_ms,
            "priority": priority,
            "await_senders": await_senders,
            "copies": copies,
        }
        return self._status("PUT", coflow, "", body)

    def add(
        self,
        coflow: str,
        batch: int,
        flows: Sequence[Flow] = (),
        shuffles: Sequence[Shuffle] = (),
    ) -> Status:
        """Adds flows to an open coflow, under a batch number of your choice."""
        return self._status("PUT", coflow, f"/batches/{batch}", _batch(flows, shuffles))

    def reroute(
        self,
        coflow: str,
        *,
        senders: Sequence[Move] = (),
        receivers: Sequence[Move] = (),
        number: int | None = None,
    ) -> Status:
        """Gives flows of an undecided coflow to other hosts.

        With a `number` of your choice, it is safe to repeat from another client too.
        """
        number = secrets.randbits(32) if number is None else number
        body = {"senders": list(senders), "receivers": list(receivers)}
        return self._status("PUT", coflow, f"/reroutes/{number}", body)

    def seal(self, coflow: str, *, wait: float = 0.0) -> Status:
        """Says that an open coflow has all its batches. `wait` is as for `status`."""
        return self._status("POST", coflow, f"/seal{_query(wait)}")

    def status(self, coflow: str, *, wait: float = 0.0) -> Status:
        """The verdict as soon as there is one, or the progress after `wait` seconds."""
        return self._status("GET", coflow, _query(wait))

    def wait(self, coflow: str, *, timeout: float = float("inf")) -> Status:
        """Returns once the coflow is complete, or raises `CoflowFailedError`.

        After `timeout` seconds it raises `TimeoutError`; up to a second later if the
        daemon does not answer.
        """
        return self._follow(coflow, timeout, None)

    def watch(
        self,
        coflow: str,
        *,
        known: Sequence[Trouble] = (),
        timeout: float = float("inf"),
    ) -> Status:
        """As `wait`, but it also returns on `troubles` that are not `known`."""
        return self._follow(coflow, timeout, known)

    def inventory(self, coflow: str) -> list[Stock]:
        """Which flows each receiver has saved, and which it lacks."""
        answer = json.loads(self._call("GET", _path(coflow, "/flows")))
        return [stock_from_json(stock) for stock in answer["receivers"]]

    def _follow(
        self, coflow: str, timeout: float, known: Sequence[Trouble] | None
    ) -> Status:
        deadline, until = time.monotonic() + timeout, ""
        if known is not None:
            names = ",".join(f"{trouble.kind}:{trouble.host}" for trouble in known)
            until = f"&until=trouble&known={names}"
        while True:
            left = max(deadline - time.monotonic(), 0.0)
            poll = _path(coflow, _query(min(left, _POLL_SECONDS)) + until)
            answer = self._call("GET", poll, deadline=deadline + _GRACE_SECONDS)
            status = status_from_json(json.loads(answer))
            troubled = known is not None and not set(status.troubles) <= set(known)
            if status.state == "complete" or troubled:
                return status
            if status.state == "failed":
                raise CoflowFailedError(status)
            if left <= _POLL_SECONDS:
                raise TimeoutError(f"coflow {coflow} has no verdict after {timeout} s")

    def cancel(self, coflow: str) -> Status:
        """Fails the coflow, unless it has a verdict. Returns the one that stands."""
        return self._status("POST", coflow, "/cancel")

    def release(self, coflow: str) -> Status:
        """Cancels the coflow if it is undecided, and frees its bytes on every host."""
        return self._status("DELETE", coflow, "")

    def ready(self, coflow: str) -> None:
        """Has this host, a sender, look for the coflow's late sources now."""
        self._call("POST", _path(coflow, "/ready"))

    def host(self) -> dict[str, Any]:
        """The host's number, roots and counters."""
        return dict(json.loads(self._call("GET", "/v1/host")))

    def coflows(self) -> Iterator[Held]:
        """The unreleased coflows that this host holds, oldest first. For operators."""
        path = "/v1/coflows"
        while page := json.loads(self._call("GET", path)):
            yield from (from_json(Held, fields) for fields in page)
            path = f"/v1/coflows?after={page[-1]['id']}"

    def read(
        self, coflow: str, index: int, *, batch: int = 0, anywhere: bool = False
    ) -> bytes:
        """A flow that this host holds, once it is saved.

        With `anywhere`, any other is fetched from a holder once the coflow is complete.
        """
        return b"".join(
            piece.data for piece in self._chunks(coflow, index, batch, anywhere)
        )

    def stream(
        self, coflow: str, index: int, *, batch: int = 0, anywhere: bool = False
    ) -> Iterator[bytes]:
        """The same in chunks. If the connection breaks, it resumes where it was.

        Should the flow have other bytes by then, it is refused with `source_changed`.
        """
        pieces = self._chunks(coflow, index, batch, anywhere)
        yield from self._leased(coflow, pieces, is_saved=lambda: True)

    def read_many(
        self, coflow: str, *ranges: FlowRange, anywhere: bool = False
    ) -> Iterator[bytes]:
        """Many flows that this host receives, each whole, in order and in one call."""
        ask_at = 0.0

        def is_saved() -> bool:
            nonlocal ask_at
            if time.monotonic() < ask_at:
                return False
            ask_at = time.monotonic() + _VERDICT_SECONDS
            with suppress(RefusedError):
                return self.status(coflow).state in ("complete", "failed")
            return False

        yield from self._leased(coflow, self._flows(coflow, ranges, anywhere), is_saved)

    def _leased(
        self, coflow: str, pieces: _Pieces, is_saved: Callable[[], bool]
    ) -> Iterator[bytes]:
        """Holds the lease from the first piece to the last.

        Where the hold could break while the consumer is busy, and that could delete the flows,
        the rest is taken at once, as soon as it `is_saved` and so keeps no piece waiting.
        """
        with closing(pieces), ExitStack() as files, ExitStack() as hold:
            rest: Iterator[Piece] = pieces
            is_firm = None
            while piece := next(rest, None):
                if piece.is_last:
                    hold.close()
                elif is_firm is None and piece.lease != "none":
                    is_firm = self._hold(coflow, hold)
                is_at_risk = not (is_firm or piece.is_last) and piece.lease == "deletes"
                if is_at_risk and rest is pieces and is_saved():
                    rest = drained(pieces, files)
                yield piece.data

    def _hold(self, coflow: str, until: ExitStack) -> bool:
        """Holds the lease. Returns whether that outlasts a restart of the daemon by itself."""
        path = _path(coflow, f"/holds/{secrets.randbits(63)}")
        if not self._daemon.is_tcp:
            with suppress(RefusedError):
                if json.loads(self._call("PUT", f"{path}?pid={os.getpid()}"))["held"]:
                    until.callback(self._end_hold, path)
                    return True
        call = functools.partial(self._daemon.begin, _path(coflow, "/hold"))
        until.enter_context(closing(ConnectedHold(call)))
        return False

    def _end_hold(self, path: str) -> None:
        # A hold that is not ended here ends with this process.
        with suppress(TagflowError):
            self._call("DELETE", path)

    def _chunks(self, coflow: str, index: int, batch: int, anywhere: bool) -> _Pieces:
        offset, so_far, version = 0, 0, ""
        reach = "&anywhere=true" if anywhere else ""
        retry = _Retry(self._daemon)
        while True:
            path = _path(
                coflow, f"/flows/{batch}/{index}?offset={offset}{version}{reach}"
            )
            try:
                with self._daemon.exchange("GET", path) as response:
                    end = offset + int(response.headers["Content-Length"])
                    expected = response.headers.get("Tagflow-Crc32c", "")
                    digest = response.headers["Tagflow-Digest"]
                    if offset == end:
                        self._sum(b"", so_far, expected)
                    while offset < end:
                        chunk = _http.read_exactly(
                            response, min(end - offset, _CHUNK_BYTES)
                        )
                        offset, version = offset + len(chunk), f"&digest={digest}"
                        so_far = self._sum(
                            chunk, so_far, None if offset < end else expected
                        )
                        yield Piece(chunk, offset == end, _lease(response))
                        retry.reset()
                return
            except TagflowError as error:
                retry.pause_or_raise(error)

    def _flows(
        self, coflow: str, ranges: Sequence[FlowRange], anywhere: bool
    ) -> _Pieces:
        done, retry = 0, _Retry(self._daemon)
        total = sum(flows.count for flows in ranges)
        path = _path(coflow, "/read?anywhere=true" if anywhere else "/read")
        while done < total:
            body = _encode({"flows": list(_after(ranges, done)), "checksums": True})
            try:
                with self._daemon.exchange("POST", path, body) as response:
                    for name in _names(list(_after(ranges, done))):
                        data, expected = _frame(response, name)
                        self._sum(data, 0, str(expected))
                        yield Piece(data, done + 1 == total, _lease(response))
                        done += 1
                        retry.reset()
            except TagflowError as error:
                retry.pause_or_raise(error)
                if isinstance(error, UnreachableError) and done < total:
                    # Only a read of one flow resumes inside it, and each try may break.
                    flow = next(_after(ranges, done))
                    parts = list(self._chunks(coflow, flow.index, flow.batch, anywhere))
                    data = b"".join(part.data for part in parts)
                    lease = parts[-1].lease if parts else "deletes"
                    yield Piece(data, done + 1 == total, lease)
                    done += 1
                    retry.reset()

    def _sum(self, data: bytes, before: int, expected: str | None) -> int:
        """Carries a flow's checksum on over `data`, and compares it if that is the flow's end.

        Over a Unix socket the kernel copies bytes that the daemon has just checked.
        """
        if not self._daemon.is_tcp:
            return before
        found = crc32c(data, before)
        if expected not in (None, str(found)):
            raise DamagedError("a flow's bytes do not make its checksum")
        return found

    def _status(
        self, method: str, coflow: str, rest: str, body: object = None
    ) -> Status:
        answer = self._call(method, _path(coflow, rest), _encode(body))
        return status_from_json(json.loads(answer))

    def _call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        deadline: float = math.inf,
    ) -> bytes:
        retry = _Retry(self._daemon)
        while time.monotonic() < deadline:
            try:
                with self._daemon.exchange(method, path, body, deadline) as response:
                    return response.read()
            except TagflowError as error:
                if time.monotonic() < deadline:
                    retry.pause_or_raise(error, deadline)
        endpoint = self._daemon.endpoint
        raise TimeoutError(f"the daemon at {endpoint} did not answer in time")


class _Retry:
    def __init__(self, daemon: _http.Daemon) -> None:
        self._daemon = daemon
        self._first_failure: float | None = None
        self._attempt_began = time.monotonic()
        self._was_held_in_vain = False

    def reset(self) -> None:
        self._first_failure = None

    def pause_or_raise(self, error: TagflowError, deadline: float = math.inf) -> None:
        """Returns once the call is worth repeating, or at the deadline."""
        if isinstance(error, _http.SilentError):
            raise error
        # This is a new outage, unless the daemon has twice held the call only to refuse it.
        held = time.monotonic() - self._attempt_began > _WORKING_SECONDS
        in_vain = held and isinstance(error, RefusedError)
        if held and not (in_vain and self._was_held_in_vain):
            self.reset()
        self._was_held_in_vain = in_vain
        self._pause(error)
        # Only an answer shows that it is back: a proxy can hold a call for a dead daemon.
        absent = isinstance(error, UnreachableError)
        while absent and time.monotonic() < deadline:
            try:
                self._daemon.probe(deadline)
                absent = False
            except UnreachableError as again:
                if time.monotonic() < deadline:
                    self._pause(again)
            except TagflowError:
                absent = False
        self._attempt_began = time.monotonic()

    def _pause(self, error: TagflowError) -> None:
        unknown = isinstance(error, UnreachableError) or (
            isinstance(error, RefusedError) and error.problem.code == "unavailable"
        )
        overloaded = isinstance(error, RefusedError) and _is_brief_overload(error)
        self._first_failure = self._first_failure or time.monotonic()
        waited = time.monotonic() - self._first_failure
        if not (unknown or overloaded) or waited >= self._daemon.patience:
            raise error
        time.sleep(0.2 if overloaded else min(max(waited, 0.005), 0.2))


def _is_brief_overload(error: RefusedError) -> bool:
    after_ms = error.problem.retry_after_ms
    return error.problem.code == "overloaded" and after_ms in range(1000)


def _path(coflow: str, rest: str) -> str:
    return f"/v1/coflows/{uuid.UUID(coflow)}{rest}"


def _query(wait: float) -> str:
    return f"?wait_ms={round(min(wait, _LONGEST_WAIT_SECONDS) * 1000)}"


def _batch(flows: Sequence[Flow], shuffles: Sequence[Shuffle]) -> dict[str, Any]:
    return {"flows": list(flows), "shuffles": list(shuffles)}


def _encode(body: object) -> bytes | None:
    return None if body is None else json.dumps(body, default=to_json).encode()


def _after(ranges: Sequence[FlowRange], skip: int) -> Iterator[FlowRange]:
    """The ranges without their first `skip` flows."""
    for flows in ranges:
        if skip < flows.count:
            index = flows.index + skip * flows.stride
            yield FlowRange(index, flows.count - skip, flows.stride, flows.batch)
        skip = max(skip - flows.count, 0)


def _names(ranges: Sequence[FlowRange]) -> Iterator[tuple[int, int]]:
    """Each flow's batch and index."""
    for flows in ranges:
        for step in range(flows.count):
            yield flows.batch, flows.index + step * flows.stride


def _lease(response: HTTPResponse) -> str:
    return response.headers.get("Tagflow-Lease", "deletes")


def _frame(response: HTTPResponse, name: tuple[int, int]) -> tuple[bytes, int]:
    """The bytes and the checksum of the next flow, which must have this name."""
    header = _http.read_exactly(response, _FRAME.size)
    batch, index, length, checksum = _FRAME.unpack(header)
    if length == _FAILED_FRAME:
        raise _http.refusal(response.read())
    if (batch, index) != name:
        raise DamagedError("a flow came that was not due")
    return _http.read_exactly(response, length), checksum
