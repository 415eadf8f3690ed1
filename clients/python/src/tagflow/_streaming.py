"""A shuffle that is read while its maps still run. See journal/streaming-exchange.md."""

import logging
import math
import time
from collections.abc import Callable, Generator, Iterable, Mapping
from contextlib import closing, suppress
from typing import TYPE_CHECKING

from . import _winners
from ._deadline import Deadline
from ._errors import RefusedError
from ._exchange import Exchange, Written
from ._files import MapFiles, Pieces, within
from ._read import B
from ._refetch import refetching
from ._refusals import (
    DecidedError,
    HostLostError,
    NoSpaceError,
    OverQuotaError,
    WithdrawnError,
    refused,
)
from ._types import FlowRange, Problem, Receiver, Shuffle, Status
from ._winners import Winners

if TYPE_CHECKING:
    import pyarrow as pa  # type: ignore[import-untyped]

_NO_ROOM = ("no_space", "over_quota")
# How soon a map notices that it lacks room, and a busy reader that it has been asked for some.
_LOOK_SECONDS = 0.05
_POLL_SECONDS = 5.0
_RETRY_SECONDS = 0.5
# How long spares get to relieve a full host, before the first map is freed.
_SPARING_SECONDS = 2.0
# How long a map waits for room before it warns of a reader, or gives up if no reader could make any.
# Also how long `finish` waits for a lost host's spare, or for readers to pass a lost map.
_PATIENCE_SECONDS = 10.0
# How long a reader waits for room on its own host.
_LACK_SECONDS = 60.0


class StreamingExchange(Exchange):
    """An `Exchange` whose readers get each map's piece as soon as that map is saved.

    If the shuffle does not fit its hosts, `write` waits, and frees the maps that every reader has passed.
    All partitions must then be read at the same time, to their ends, and only once.
    Its `spares` are by default its own hosts. It cannot have two copies.

    Each attempt at a map is an independent batch, and its piece for partition p is flow p.
    """

    _is_independent = True

    def write(self, map: int, pieces: Pieces, *, timeout: float = math.inf) -> Written:
        """Returns once this attempt at the map, or another, is saved. The first to be saved stands."""
        deadline, winners = Deadline(timeout), self._winners()
        files, batch = self._save(map, pieces, deadline), None
        room = _RoomMaker(self, winners, deadline)
        while files.map not in winners.of_map:
            batch = winners.new_batch()
            if cause := self._attempt(batch, files, winners, room, deadline):
                self._catch_up(winners, deadline)
            if not cause or cause.code == "conflict" or files.map in winners.of_map:
                continue
            if cause.code not in _NO_ROOM or room.is_hopeless():
                files.delete()
                raise refused(cause)
            room.make()
            time.sleep(deadline.cap(_RETRY_SECONDS))
        if batch is None or winners.of_map[files.map] != batch:
            files.delete()
            return Written(files.map, None)
        # Until then a lost receiver's pieces can be sent again.
        winners.when_dropped(batch, files.delete)
        return Written(files.map, self._find_spool(deadline).host)

    def finish(
        self,
        written: Iterable[tuple[int, int | None]] = (),
        *,
        timeout: float = math.inf,
    ) -> Status:
        """Completes the shuffle, once every map is written. Readers do not wait for that."""
        deadline, winners = Deadline(timeout), self._winners()
        self._catch_up(winners, deadline)
        if (found := len(winners.order)) != self.maps:
            raise ValueError(f"{found} of the shuffle's {self.maps} maps are written")
        # What every reader has passed need not outlive its host.
        grace = Deadline(_PATIENCE_SECONDS)
        while winners.holds_lost() and grace.left:
            self._withdraw(winners.to_make_room(), deadline)
            winners.follow(self._client, _RETRY_SECONDS, deadline)
        wait = deadline.cap(_RETRY_SECONDS)
        status = self._client.seal(self.coflow, wait=wait, timeout=deadline.left)
        grace.renew()
        while status.state != "complete":
            status = winners.follow(self._client, _RETRY_SECONDS, deadline)
            if not winners.has_lost_host:
                grace.renew()
            elif not grace.left:
                self._withdraw(winners.to_make_room(), deadline)
        return status

    def _winners(self) -> Winners:
        return _winners.of(self.coflow, self.maps, self.partitions)

    def _catch_up(self, winners: Winners, deadline: Deadline) -> None:
        cursor = None
        while cursor != (cursor := winners.cursor):
            winners.follow(self._client, 0, deadline)

    def _attempt(
        self,
        batch: int,
        files: MapFiles,
        winners: Winners,
        room: "_RoomMaker",
        deadline: Deadline,
    ) -> Problem | None:
        """Waits until the map has a winner, or gives the cause for which this batch was dropped."""
        receivers = [Receiver(*it) for it in zip(self.hosts, files.sizes, strict=True)]
        shuffle = Shuffle([self._sender(files, deadline)], receivers)
        client, map = self._client, files.map
        try:
            client.add(
                self.coflow, batch, shuffles=[shuffle], task=map, timeout=deadline.left
            )
        except RefusedError as error:
            return error.problem
        grace, silent = Deadline(_SPARING_SECONDS), set(winners.silent)
        while map not in winners.of_map and batch not in winners.dropped:
            status = winners.follow(client, _LOOK_SECONDS, deadline)
            silent &= winners.silent
            if all(it.kind != "full" for it in status.troubles):
                grace.renew()
            elif winners.has_lacked_room() or not grace.left:
                room.make()
        if map in winners.of_map:
            return None
        cause = winners.dropped[batch]
        # That host's readers cannot go on, so no room will ever be made.
        return _stranded(min(silent)) if silent and cause.code in _NO_ROOM else cause

    def _mend(
        self, status: Status, senders: Mapping[int, int | None], deadline: Deadline
    ) -> list[int]:
        """Spares replace a lost receiver, and a lost sender's `write` does not return."""
        return []

    def _withdraw(self, batches: list[int], deadline: Deadline) -> None:
        # With every map saved, no room is needed.
        with suppress(DecidedError):
            for batch in batches:
                self._client.withdraw(self.coflow, batch, timeout=deadline.left)

    def _pieces(
        self, partition: int, allocate: Callable[[int], B], deadline: Deadline
    ) -> Generator[tuple[int, B], None, None]:
        partition = within(partition, self.partitions, "partition")
        with refetching(
            self._client,
            self.coflow,
            partition,
            self.maps,
            deadline,
            awaits_verdict=False,
        ):
            yield from self._winning_pieces(partition, allocate, deadline)

    def _winning_pieces(
        self, partition: int, allocate: Callable[[int], B], deadline: Deadline
    ) -> Generator[tuple[int, B], None, None]:
        client, winners, passed = self._client, self._winners(), 0
        look, lack = Deadline(_LOOK_SECONDS), None
        while passed < self.maps:
            seen = winners.cursor
            if not (ready := winners.order[passed:]):
                self._withdraw(winners.to_answer(partition, passed), deadline)
                winners.follow(client, _POLL_SECONDS, deadline, seen)
                continue
            flows = [FlowRange(partition, batch=it.batch) for it in ready]
            pieces = client._each_into(self.coflow, flows, allocate, True, deadline)
            with closing(pieces):
                for winner in ready:
                    try:
                        piece = next(pieces)
                    except WithdrawnError as error:
                        raise _freed(partition, winner.map) from error
                    except (NoSpaceError, OverQuotaError):
                        # A piece from a spare passes through this host's disk.
                        if not (
                            lack := lack or Deadline(deadline.cap(_LACK_SECONDS))
                        ).left:
                            raise
                        winners.follow(client, _RETRY_SECONDS, deadline)
                        self._withdraw(winners.to_answer(partition, passed), deadline)
                        time.sleep(_LOOK_SECONDS)
                        break
                    passed, lack = passed + 1, None
                    if passed == self.maps:
                        self._withdraw(winners.to_answer(partition, passed), deadline)
                    yield winner.map, piece
                    if not look.left:
                        winners.follow(client, 0, deadline)
                        self._withdraw(winners.to_answer(partition, passed), deadline)
                        look.renew()

    def _find_schema(self, deadline: Deadline) -> "pa.Schema":
        winners = self._winners()
        self._catch_up(winners, deadline)
        held = [it for it in sorted(winners.order) if it.batch not in winners.dropped]
        return self._first_schema([it.batch for it in held], deadline)


class _RoomMaker:
    """One map's wait for room."""

    def __init__(
        self, shuffle: StreamingExchange, winners: Winners, deadline: Deadline
    ) -> None:
        self._shuffle, self._winners, self._deadline = shuffle, winners, deadline
        self._hope, self._silence = (
            Deadline(_PATIENCE_SECONDS),
            Deadline(_PATIENCE_SECONDS),
        )

    def make(self) -> None:
        if self._winners.holds_any():
            self._hope.renew()
        self._shuffle._withdraw(self._winners.to_make_room(), self._deadline)
        if self._winners.holds_any() and not self._silence.left:
            self._silence = Deadline()
            logging.getLogger("tagflow").warning(
                "a map of shuffle %s waits for the reader of partition %d to make room",
                self._shuffle.coflow,
                self._winners.slowest_reader(),
            )

    def is_hopeless(self) -> bool:
        return not (self._winners.holds_any() or self._hope.left)


def _stranded(host: int) -> Problem:
    message = f"host {host} does not answer, and no spare has room for its pieces"
    return Problem(HostLostError.code, message, host)


def _freed(partition: int, map: int) -> WithdrawnError:
    message = (
        f"partition {partition} has been read before, and map {map}'s pieces "
        "were then freed to make room"
    )
    return WithdrawnError(Problem(WithdrawnError.code, message))
