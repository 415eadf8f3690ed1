"""How an unfinished shuffle goes on without a host. See docs/lost-hosts.md.

A lost map is *parked* until it has been written again: it becomes a late source of the owner's host.
So the shuffle no longer needs the lost host, however long the map takes, and whatever that host returns with.
"""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from . import _trial
from ._client import Client
from ._deadline import Deadline
from ._files import MapFiles
from ._refusals import (
    ConflictError,
    DecidedError,
    OverloadedError,
    OverQuotaError,
    SealedError,
    SourceForbiddenError,
)
from ._relay import awaited, find_relays, keep, open_known_relay, open_relay, relayed
from ._spool import Spool, publish
from ._trial import silent_hosts
from ._types import Move, Source, Status

_NO_HOST = 2**32 - 1
# How many hosts are asked to relay one map.
_MOST_RELAYS = 8
# For a host to hear of a release, and free what it had reserved.
_FREEING_SECONDS = 0.1


class Parking(NamedTuple):
    """Where a map waits: for files on that host, or else for the flows of the coflow `relay`."""

    host: int
    relay: str | None = None


def parking_hosts(status: Status) -> set[int]:
    return {it.host for it in status.holdups if it.cause == "late_source"}


def mend(
    client: Client,
    status: Status,
    senders: Mapping[int, int | None],
    receivers: list[int],
    park: Callable[[list[tuple[int, int]]], None],
    deadline: Deadline,
) -> list[int]:
    """Takes one step past the silent hosts of an undecided shuffle. Returns the maps to run again.

    `senders` has each written map's host, or None if that is not known. Stand-ins are put
    in `receivers`, so that later maps go straight to them.
    """
    if not (silent := silent_hosts(status)):
        return []
    stocks = client.inventory(status.id, timeout=deadline.left)
    # A receiver that has answered is back.
    silent -= {stock.host for stock in stocks if stock.answered}
    lost = [stock for stock in stocks if stock.host in silent]
    missing = {flows.batch for stock in stocks for flows in stock.missing}
    places = [
        (number, host)
        for number, sender in senders.items()
        for host in silent
        if (sender == host if lost else number in missing and sender in (host, None))
    ]
    if places:
        park(places)
    loads = Counter({stock.host: stock.flows for stock in stocks if stock.answered})
    for stock in lost:
        share = (
            (status.bytes or status.bytes_saved) * stock.flows // max(status.flows, 1)
        )
        for stand_in in _stand_ins(client, status.id, share, loads, deadline):
            if stand_in == stock.host:
                continue
            # A host cannot take back what has been moved off it.
            with suppress(ConflictError):
                move = Move(stock.host, stand_in)
                client.reroute(status.id, receivers=[move], timeout=deadline.left)
                loads[stand_in] += stock.flows
                receivers[:] = [
                    stand_in if it == stock.host else it for it in receivers
                ]
                break
    return sorted({number for number, _ in places})


def _stand_ins(
    client: Client, coflow: str, size: int, loads: Counter[int], deadline: Deadline
) -> Iterator[int]:
    """Those with room among the shuffle's receivers, the least loaded first, and then among the other hosts."""

    def has_room(host: int) -> bool:
        if not isinstance(_trial.ask(client, coflow, [host], size, deadline), Status):
            return False
        time.sleep(_FREEING_SECONDS)
        return True

    def takes_no_trial(host: int) -> bool:
        """At a limit on coflows it may well have room in this one, which is otherwise lost."""
        answer = _trial.ask(client, coflow, [host], 0, deadline)
        return isinstance(answer, OverQuotaError | OverloadedError)

    receivers = sorted(loads, key=loads.__getitem__)
    yield from filter(has_room, receivers)
    others = client.hosts(available=True, timeout=deadline.left).keys() - loads.keys()
    yield from filter(has_room, sorted(others))
    yield from filter(takes_no_trial, receivers)


def park(
    client: Client,
    coflow: str,
    find_spool: Callable[[Deadline], Spool],
    places: list[tuple[int, int]],
    deadline: Deadline,
) -> int | None:
    """Parks each of these maps that is on the host beside it. Returns this host, if it can take any."""
    with suppress(SourceForbiddenError, DecidedError):
        spool = find_spool(deadline)
        # A stand-in that cannot take its part would fail the shuffle.
        if not spool.can_send(deadline.left):
            return None
        home = spool.rewrites(coflow)
        moves = [_move(*it, spool.host, home) for it in places if it[1] != spool.host]
        # A reroute may name a map once, and is refused whole.
        is_plain = len(dict(places)) == len(moves)
        if not (is_plain and _reroute(client, coflow, moves, deadline)):
            for move in moves:
                _reroute(client, coflow, [move], deadline)
        return spool.host
    return None


def park_elsewhere(
    client: Client,
    coflow: str,
    map: int,
    lost: int,
    held: ExitStack,
    deadline: Deadline,
) -> Parking | None:
    """For a map that the owner's host cannot send, or has had: it waits on one that can relay it."""
    others = client.hosts(available=True, timeout=deadline.left).keys() - {lost}
    with suppress(DecidedError, OverQuotaError, OverloadedError):
        known = open_known_relay(client, coflow, map, deadline)
        relay = known or open_relay(client, deadline)
        for host in sorted(others)[:_MOST_RELAYS]:
            if _reroute(client, coflow, [_await(map, lost, host, relay)], deadline):
                client._hold(relay, held, deadline.left)
                return Parking(host, relay)
        if not known:
            client.release(relay, timeout=deadline.left)
    return None


def _await(map: int, old: int, new: int, relay: str) -> Move:
    return Move(old, new, flow=0, batch=map, source=awaited(relay), late=True)


def take_over(
    client: Client,
    coflow: str,
    spool: Spool,
    files: MapFiles,
    parked_at: Parking | None,
    deadline: Deadline,
) -> int | None:
    """Has a map sent from these files instead, if it is lost. Returns the host that then sends it."""
    status = client.status(coflow, timeout=deadline.left)
    hosts = silent_hosts(status) | parking_hosts(status)
    hosts |= set() if parked_at is None else {parked_at.host}
    # It has completed with the earlier attempt.
    with suppress(DecidedError):
        # A reroute that is refused takes a turn too, so the likeliest comes first.
        for host in sorted(hosts, key=lambda it: Parking(it) != parked_at):
            home = spool.rewrites(coflow)
            # A move needs two hosts, and succeeds if it has been made before.
            old = _NO_HOST if host == spool.host else host
            move = _move(files.map, old, spool.host, home)
            if _reroute(client, coflow, [move], deadline):
                links = {"data": files.data, "index": files.index}
                is_first = publish(home / str(files.map), links)
                client.ready(coflow, timeout=deadline.left)
                return spool.host if is_first else None
        # A map cannot return to a host that has had it, as this one may have.
        waiting = _find_waiting(client, coflow, files.map, hosts, parked_at, deadline)
        if hosts := (hosts - {spool.host}) | waiting.keys():
            own, source = relayed(client, files, deadline)
            others = client.hosts(available=True, timeout=deadline.left).keys() - hosts
            relays = sorted(others - {spool.host})[:_MOST_RELAYS]
            for relay, host in itertools.product(relays, hosts):
                move = Move(host, relay, flow=0, batch=files.map, source=source)
                if _reroute(client, coflow, [move], deadline):
                    return relay
            # A refusal of the awaited batch fails the shuffle. So it comes last, once this host has taken the same files.
            for host, awaited_relay in waiting.items():
                client.release(own, timeout=deadline.left)
                time.sleep(_FREEING_SECONDS)
                # Another attempt may have been first.
                with suppress(ConflictError, SealedError):
                    keep(client, awaited_relay, files, deadline)
                    return host
    return None


def _find_waiting(
    client: Client,
    coflow: str,
    map: int,
    hosts: set[int],
    parked_at: Parking | None,
    deadline: Deadline,
) -> dict[int, str]:
    """The one of these hosts, if any, on which the map waits for a relay, with that relay."""
    known = [(parked_at.host, parked_at.relay)] if parked_at and parked_at.relay else []
    found = (
        (host, relay)
        for relay in (find_relays(client, coflow, map, deadline) if hosts else ())
        for host in hosts
    )
    for host, relay in itertools.chain(known, found):
        if _reroute(client, coflow, [_await(map, _NO_HOST, host, relay)], deadline):
            return {host: relay}
    return {}


def _move(map: int, old: int, new: int, home: Path) -> Move:
    # It is not final: a power cut can undo the link, and another attempt then takes its name.
    source = Source(home / f"{map}/data", index=home / f"{map}/index")
    return Move(old, new, flow=0, batch=map, source=source, late=True)


def _reroute(
    client: Client, coflow: str, moves: list[Move], deadline: Deadline
) -> bool:
    """Returns False if a map is on another host, or this one has had it."""
    while True:
        try:
            client.reroute(coflow, senders=moves, timeout=deadline.left)
            return True
        except ConflictError:
            return False
        except OverloadedError as error:
            # The reroutes of a large coflow take turns, and each lost map needs one.
            if error.problem.retry_after_ms not in range(1000):
                raise
