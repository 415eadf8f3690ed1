"""The client."""

import copy
import functools
import json
import math
import operator
import os
import secrets
import time
import uuid
from collections.abc import Callable, Generator, Sequence
from contextlib import ExitStack, closing, suppress
from typing import TYPE_CHECKING, Any

from . import _binding, _buffers, _hold, _http, _retry
from ._deadline import Deadline
from ._errors import CoflowFailedError, RefusedError
from ._http import coflow_path
from ._items import staying_failed
from ._read import B, CallersBuffer, LastChunk, Read, WholeBytes
from ._types import (
    BatchEvent,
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
    event_from_json,
    from_json,
    status_from_json,
    stock_from_json,
)

if TYPE_CHECKING:
    from typing import Self

    from typing_extensions import Buffer

# Each poll renews the coflow's lease.
_POLL_SECONDS = 5.0
# The daemon cuts a longer one.
_LONGEST_WAIT_SECONDS = 600.0
# How long after a wait's timeout its last answer may come.
_GRACE_SECONDS = 1.0
# How often a read that cannot be taken whole yet asks whether its coflow has a verdict.
_VERDICT_SECONDS = 1.0


def new_id() -> str:
    """Makes the ID for a new coflow, without a daemon. `Client.new_id` is safer."""
    bits = time.time_ns() // 1_000_000 << 80 | 7 << 76 | secrets.randbits(12) << 64
    return str(uuid.UUID(int=bits | 2 << 62 | secrets.randbits(62)))


class Client:
    """A client of one daemon. Threads may share it.

    `socket` is a path, or a URL of `http` or `https`. It, `key` and `token` default to
    `TAGFLOW_SOCKET`, `TAGFLOW_KEY` and `TAGFLOW_TOKEN`. With no socket, the client finds the
    installed daemon or the local cluster, of which `host` picks one host.

    A call whose outcome is unknown is repeated for `patience` seconds, which rides out a restart
    of the daemon. After its `timeout` a call raises `TimeoutError`, and may have taken effect.

    Checksums are compared over TCP. `always_check` compares them on a Unix socket too. It is off
    because the daemon has just checked those bytes, and Python takes a core for each Gbit/s
    (journal/python-shuffle.md). Turn it on if the socket is the near end of a tunnel.
    """

    def __init__(
        self,
        socket: Path | None = None,
        *,
        host: int | None = None,
        key: str | None = None,
        token: str | None = None,
        patience: float = 30.0,
        always_check: bool = False,
    ) -> None:
        if socket and host is not None:
            raise ValueError("name a socket or a host of the local cluster, not both")
        named = os.fspath(socket or os.environ.get("TAGFLOW_SOCKET", "")) or None
        place = named if host is None else operator.index(host)
        headers: dict[str, str | bytes] = {"Content-Type": "application/json"}
        if key := key or os.environ.get("TAGFLOW_KEY"):
            headers["Tagflow-Key"] = _secret("key", key)
        if token := token or os.environ.get("TAGFLOW_TOKEN"):
            headers["Authorization"] = b"Bearer " + _secret("token", token)
        for name, secret in ("key", key), ("token", token):
            # The HTTP library's own error would quote it.
            if secret and ("\n" in secret or "\r" in secret):
                raise ValueError(f"the {name} has a line break")
        self._daemon = _http.Daemon(place, headers, patience, always_check)

    @property
    def endpoint(self) -> str:
        """The daemon's socket or URL."""
        return self._daemon.endpoint

    def _for_this_process(self) -> "Self":
        """The same caller, at this process's own daemon. Only a URL would name the same one everywhere."""
        twin, place = copy.copy(self), self._daemon.place
        if isinstance(place, str) and self._daemon.is_tcp:
            place = None
        twin._daemon = self._daemon.at(os.environ.get("TAGFLOW_SOCKET") or place)
        return twin

    def _giving_up(self, seconds: float) -> "Self":
        """The same client, which waits no longer than that for a daemon that is away."""
        twin = copy.copy(self)
        twin._daemon = copy.copy(self._daemon)
        twin._daemon.most_absence = seconds
        return twin

    def close(self) -> None:
        """Closes the idle connections. A later call makes a new one."""
        self._daemon.pool.close()

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def new_id(self, *, timeout: float = math.inf) -> str:
        """Has the daemon issue the ID for a new coflow. It rests on no clock."""
        return str(self._call("POST", "/v1/ids", timeout)["id"])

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
        allow_unbound: bool = False,
        wait: float = 0.0,
        timeout: float = math.inf,
    ) -> Status:
        """Admits a whole coflow, as batch 0. `wait` is as for `status`.

        It returns once each source is bound, and logs which host it waits for. With `allow_unbound`
        it waits for none. If the status then has `unbound` hosts, leave the files alone until the verdict.
        `await_senders` has no effect.
        """
        body = {
            "estimate": estimate,
            "label": label,
            "lease_ms": lease_ms,
            "priority": priority,
            "copies": copies,
        }
        body |= _batch(flows, shuffles)
        return self._bind(coflow, "", body, allow_unbound, timeout, wait)

    def open(
        self,
        coflow: str,
        *,
        independent: bool = False,
        estimate: Estimate | None = None,
        label: str | None = None,
        lease_ms: int | None = None,
        priority: int | None = None,
        await_senders: bool = False,
        copies: int | None = None,
        timeout: float = math.inf,
    ) -> Status:
        """Admits a coflow whose flows come later, through `add` and then `seal`.

        If it is `independent`, each batch is saved, fails or is withdrawn on its own.
        """
        body = {
            "open": True,
            "independent": independent,
            "estimate": estimate,
            "label": label,
            "lease_ms": lease_ms,
            "priority": priority,
            "copies": copies,
        }
        return self._status("PUT", coflow, "", timeout, body)

    def add(
        self,
        coflow: str,
        batch: int,
        flows: Sequence[Flow] = (),
        shuffles: Sequence[Shuffle] = (),
        *,
        task: int | None = None,
        allow_unbound: bool = False,
        timeout: float = math.inf,
    ) -> Status:
        """Adds flows to an open coflow, under a batch number of your choice. It waits as `submit` does.

        Of an independent coflow's batches with the same `task`, the first to be saved supersedes the others.
        """
        rest = f"/batches/{batch}{_attempt(task)}"
        return self._bind(coflow, rest, _batch(flows, shuffles), allow_unbound, timeout)

    def keep_files(
        self,
        coflow: str,
        batch: int,
        paths: Sequence[Path],
        *,
        task: int | None = None,
        timeout: float = math.inf,
    ) -> list[str]:
        """Has this host take over files, as a batch of an independent coflow. They may then be deleted.

        Returns the paths that stand for them in this host's sources.
        """
        if isinstance(paths, str):
            raise TypeError("give a list of paths")
        url = coflow_path(coflow, f"/batches/{batch}/files{_attempt(task)}")
        return list(self._call("PUT", url, timeout, {"paths": list(paths)})["paths"])

    def keep_bytes(
        self,
        coflow: str,
        batch: int,
        data: "Buffer",
        *,
        task: int | None = None,
        timeout: float = math.inf,
    ) -> str:
        """The same for up to 64 MiB that are in no file."""
        url = coflow_path(coflow, f"/batches/{batch}/bytes{_attempt(task)}")
        body = memoryview(_buffers.plain(data)).tobytes()
        return str(self._call("PUT", url, timeout, body)["paths"][0])

    def withdraw(self, coflow: str, batch: int, *, timeout: float = math.inf) -> Status:
        """Deletes a batch of an independent coflow, which goes on without it."""
        return self._status("DELETE", coflow, f"/batches/{batch}", timeout)

    @staying_failed
    def follow(
        self, coflow: str, *, timeout: float = math.inf
    ) -> Generator[BatchEvent, None, None]:
        """Gives what becomes of an independent coflow's batches, from the first, until its verdict.

        It raises `CoflowFailedError` at the end of a failed coflow, and `TimeoutError` as `wait` does
        after `timeout` seconds with no event.
        """
        after, deadline = 0, Deadline(timeout)
        while True:
            left = deadline.left
            rest = f"/batches{_query(min(left, _POLL_SECONDS))}&after={after}"
            news = self._call("GET", coflow_path(coflow, rest), left + _GRACE_SECONDS)
            yield from map(event_from_json, news["events"])
            if news["over"] and news["status"]["state"] == "failed":
                raise CoflowFailedError(status_from_json(news["status"]))
            if news["over"]:
                return
            if news["events"]:
                after, deadline = news["next"], Deadline(timeout)
            elif left <= _POLL_SECONDS:
                raise TimeoutError(f"coflow {coflow} has no event after {timeout} s")

    def reroute(
        self,
        coflow: str,
        *,
        senders: Sequence[Move] = (),
        receivers: Sequence[Move] = (),
        number: int | None = None,
        allow_unbound: bool = False,
        timeout: float = math.inf,
    ) -> Status:
        """Gives flows of an undecided coflow to other hosts. It waits for new senders as `submit` does.

        With a `number` of your choice, it is safe to repeat from another client too.
        """
        number = secrets.randbits(32) if number is None else number
        body = {"senders": list(senders), "receivers": list(receivers)}
        return self._bind(coflow, f"/reroutes/{number}", body, allow_unbound, timeout)

    def seal(
        self, coflow: str, *, wait: float = 0.0, timeout: float = math.inf
    ) -> Status:
        """Says that an open coflow has all its batches. `wait` is as for `status`."""
        return self._status("POST", coflow, f"/seal{_query(wait)}", timeout)

    def status(
        self, coflow: str, *, wait: float = 0.0, timeout: float = math.inf
    ) -> Status:
        """The verdict as soon as there is one, or the progress after `wait` seconds."""
        return self._status("GET", coflow, _query(wait), timeout)

    def wait(self, coflow: str, *, timeout: float = math.inf) -> Status:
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
        timeout: float = math.inf,
    ) -> Status:
        """As `wait`, but it also returns on `troubles` that are not `known`."""
        return self._follow(coflow, timeout, known)

    def inventory(self, coflow: str, *, timeout: float = math.inf) -> list[Stock]:
        """Which flows each receiver has saved, and which it lacks."""
        answer = self._call("GET", coflow_path(coflow, "/flows"), timeout)
        return [stock_from_json(stock) for stock in answer["receivers"]]

    def _follow(
        self, coflow: str, timeout: float, known: Sequence[Trouble] | None
    ) -> Status:
        deadline = Deadline(timeout)
        until = "" if known is None else "&" + _binding.until_trouble(known)
        while True:
            left = deadline.left
            poll = _query(min(left, _POLL_SECONDS)) + until
            status = self._status("GET", coflow, poll, left + _GRACE_SECONDS)
            troubled = known is not None and not set(status.troubles) <= set(known)
            if status.state == "complete" or troubled:
                return status
            if status.state == "failed":
                raise CoflowFailedError(status)
            if left <= _POLL_SECONDS:
                raise TimeoutError(f"coflow {coflow} has no verdict after {timeout} s")

    def cancel(self, coflow: str, *, timeout: float = math.inf) -> Status:
        """Fails the coflow, unless it has a verdict. Returns the one that stands."""
        return self._status("POST", coflow, "/cancel", timeout)

    def release(self, coflow: str, *, timeout: float = math.inf) -> Status:
        """Cancels the coflow if it is undecided, and frees its bytes on every host."""
        return self._status("DELETE", coflow, "", timeout)

    def ready(self, coflow: str, *, timeout: float = math.inf) -> None:
        """Has this host, a sender, look for the coflow's late sources now. It returns once those in place are bound."""
        _binding.call(
            self._daemon, "POST", coflow, lambda _: "/ready", Deadline(timeout)
        )

    def host(self, *, timeout: float = math.inf) -> dict[str, Any]:
        """The host's number, roots and counters."""
        return dict(self._call("GET", "/v1/host", timeout))

    def hosts(
        self, *, available: bool = False, timeout: float = math.inf
    ) -> dict[int, str]:
        """The UDP address of each active host, or of those that answer and would take a new coflow."""
        query = "?available=true" if available else ""
        peers = self._call("GET", f"/v1/hosts{query}", timeout)
        return {peer["host"]: peer["address"] for peer in peers}

    @staying_failed
    def coflows(self, *, timeout: float = math.inf) -> Generator[Held, None, None]:
        """The unreleased coflows that this host holds, oldest first. For operators."""
        path = "/v1/coflows"
        while page := self._call("GET", path, timeout):
            yield from (from_json(Held, fields) for fields in page)
            path = f"/v1/coflows?after={page[-1]['id']}"

    def read(
        self,
        coflow: str,
        index: int,
        *,
        batch: int = 0,
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> bytes:
        """A flow that this host holds, once it is saved.

        With `anywhere`, any other is fetched from a holder once the coflow is complete.
        """
        return Read(self._daemon, coflow, anywhere, timeout).whole(
            batch, index, WholeBytes
        )

    def read_into(
        self,
        coflow: str,
        index: int,
        buffer: "Buffer",
        *,
        batch: int = 0,
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> int:
        """The same, into the start of a writable buffer. Returns the flow's length.

        It raises `ValueError` if the buffer is too short. After any error, ignore what the buffer holds.
        """
        read = Read(self._daemon, coflow, anywhere, timeout)
        _, length = read.whole(batch, index, functools.partial(CallersBuffer, buffer))
        return length

    @staying_failed
    def stream(
        self,
        coflow: str,
        index: int,
        *,
        batch: int = 0,
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> Generator[bytes, None, None]:
        """The same in chunks. If the connection breaks, it resumes where it was.

        Should the flow have other bytes by then, it is refused with `source_changed`.
        """
        read = Read(self._daemon, coflow, anywhere, timeout)
        with closing(read.parts(batch, index, LastChunk)) as parts:
            chunks = ((sink.result(), last) for sink, last in parts if sink.result())
            yield from _hold.leased(read, chunks, is_saved=lambda: True)

    @staying_failed
    def read_many(
        self,
        coflow: str,
        *ranges: FlowRange,
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> Generator[bytes, None, None]:
        """Many flows that this host receives, each whole, in order and in one call."""
        read = Read(self._daemon, coflow, anywhere, timeout)
        yield from self._leased(read, read.flows(ranges, WholeBytes))

    @staying_failed
    def read_partitions(
        self,
        coflow: str,
        first: int,
        end: int | None = None,
        *,
        batches: Sequence[int] | None = None,
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> Generator[bytes, None, None]:
        """Each sender's bytes of partition `first`, or of those from it up to `end`, in order of flow.

        Without `batches`, it waits until the coflow's batches are final, and reads them all.
        """
        read = Read(self._daemon, coflow, anywhere, timeout)
        end = operator.index(first) + 1 if end is None else end
        listed = None if batches is None else list(batches)
        yield from self._leased(read, read.partitions(first, end, listed))

    def _leased(
        self, read: Read, items: Generator[tuple[bytes, bool], None, None]
    ) -> Generator[bytes, None, None]:
        coflow, ask_at = read.coflow, 0.0

        def is_saved() -> bool:
            nonlocal ask_at
            if time.monotonic() < ask_at:
                return False
            ask_at = time.monotonic() + _VERDICT_SECONDS
            with suppress(RefusedError):
                status = self.status(coflow, timeout=read.deadline.left)
                return status.state in ("complete", "failed")
            return False

        yield from _hold.leased(read, items, is_saved)

    def read_many_into(
        self,
        coflow: str,
        *ranges: FlowRange,
        allocate: Callable[[int], B],
        anywhere: bool = False,
        timeout: float = math.inf,
    ) -> list[B]:
        """The same, each into a buffer from `allocate(length)`, such as `pyarrow.allocate_buffer`.

        A flow whose connection breaks may take a second buffer.
        """
        return list(self._each_into(coflow, ranges, allocate, anywhere, timeout))

    def _each_into(
        self,
        coflow: str,
        ranges: Sequence[FlowRange],
        allocate: Callable[[int], B],
        anywhere: bool,
        timeout: float,
    ) -> Generator[B, None, None]:
        read = Read(self._daemon, coflow, anywhere, timeout)
        flows = read.flows(
            ranges, lambda length: CallersBuffer(allocate(length), length)
        )
        with closing(flows):
            yield from (buffer for (buffer, _), _ in flows)

    def _hold(self, coflow: str, until: ExitStack, timeout: float = math.inf) -> None:
        _hold.hold(self._daemon, coflow, until, Deadline(timeout))

    def _bind(
        self,
        coflow: str,
        rest: str,
        body: object,
        allow_unbound: bool,
        timeout: float,
        wait: float = 0.0,
    ) -> Status:
        def with_query(known: set[Trouble] | None) -> str:
            fields = (
                [f"wait_ms={_milliseconds(wait)}"] if wait and known is None else []
            )
            if allow_unbound:
                fields.append("allow_unbound=true")
            # Otherwise it hears at once which host is silent.
            query = "&".join(fields) or _binding.until_trouble(known or ())
            return rest + ("&" if "?" in rest else "?") + query

        deadline, encoded = Deadline(timeout), _http.encode(body)
        answer = _binding.call(
            self._daemon, "PUT", coflow, with_query, deadline, encoded
        )
        return status_from_json(json.loads(answer))

    def _status(
        self, method: str, coflow: str, rest: str, timeout: float, body: object = None
    ) -> Status:
        return status_from_json(
            self._call(method, coflow_path(coflow, rest), timeout, body)
        )

    def _call(self, method: str, path: str, timeout: float, body: object = None) -> Any:
        answer = _retry.call(
            self._daemon, method, path, Deadline(timeout), _http.encode(body)
        )
        return json.loads(answer) if answer else None


def _secret(what: str, text: str) -> bytes:
    """As UTF-8, like the other clients. The HTTP library would use Latin-1, and quote it in an error."""
    if any(it != "\t" and (it < " " or it == "\x7f") for it in text):
        raise ValueError(f"the {what} has a line break or another control character")
    return text.encode(errors="surrogateescape")


def _query(wait: float) -> str:
    return f"?wait_ms={_milliseconds(wait)}"


def _milliseconds(wait: float) -> int:
    return round(min(float(wait), _LONGEST_WAIT_SECONDS) * 1000)


def _attempt(task: int | None) -> str:
    return "" if task is None else f"?task={operator.index(task)}"


def _batch(flows: Sequence[Flow], shuffles: Sequence[Shuffle]) -> dict[str, Any]:
    return {"flows": list(flows), "shuffles": list(shuffles)}
