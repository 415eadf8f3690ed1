"""How a shuffle goes on without a host. See docs/lost-hosts.md."""

from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress

from ._client import Client
from ._deadline import Deadline
from ._refusals import ConflictError, DecidedError
from ._types import Move, Source, Status


def silent_hosts(status: Status) -> set[int]:
    return {trouble.host for trouble in status.troubles if trouble.kind == "silent"}


def mend(
    client: Client,
    status: Status,
    senders: Mapping[int, int | None],
    receivers: list[int],
    deadline: Deadline,
) -> list[int]:
    """Takes one step past the silent hosts of an undecided shuffle. Returns the maps to run again.

    `senders` has each written map's host, or None if that is not known. Stand-ins are put
    in `receivers`, so that later maps go straight to them.
    """
    if not (silent := silent_hosts(status)):
        return []
    stocks = client.inventory(status.id, timeout=deadline.left)
    lost = [stock for stock in stocks if stock.host in silent and not stock.answered]
    if not lost:
        # A receiver that has answered is back.
        silent -= {stock.host for stock in stocks if stock.answered}
        missing = {flows.batch for stock in stocks for flows in stock.missing}
        return sorted(
            n
            for n in missing & senders.keys()
            if senders[n] in silent or (silent and senders[n] is None)
        )
    loads = Counter({stock.host: stock.flows for stock in stocks if stock.answered})
    for stock in lost:
        for stand_in in _stand_ins(client, loads, deadline):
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
    return sorted(n for n, host in senders.items() if host in silent)


def _stand_ins(
    client: Client, loads: Counter[int], deadline: Deadline
) -> Iterator[int]:
    """The shuffle's receivers, the least loaded first, and then the other hosts."""
    yield from sorted(loads, key=loads.__getitem__)
    yield from sorted(
        client.hosts(available=True, timeout=deadline.left).keys() - loads.keys()
    )


def take_over(
    client: Client,
    coflow: str,
    batch: int,
    host: int,
    source: Source,
    deadline: Deadline,
) -> bool:
    """Has a map sent from `host` instead, if its sender is silent. Returns whether it is."""
    for silent in silent_hosts(client.status(coflow, timeout=deadline.left)) - {host}:
        move = Move(silent, host, flow=0, batch=batch, source=source)
        # Another host has the map, or the shuffle has completed with it.
        with suppress(ConflictError, DecidedError):
            client.reroute(coflow, senders=[move], timeout=deadline.left)
            return True
    return False


def fetch_again(client: Client, status: Status, deadline: Deadline) -> bool:
    """Has this host fetch from their sources the flows of a complete shuffle whose holders are all silent."""
    lost = [
        risk.holders[0].host
        for risk in status.at_risk
        if {holder.state for holder in risk.holders} == {"silent"}
    ]
    if lost:
        here = client.host(timeout=deadline.left)["host"]
        moves = [Move(host, here) for host in lost if host != here]
        if moves:
            # Another reader may have been first.
            with suppress(ConflictError):
                client.reroute(status.id, receivers=moves, timeout=deadline.left)
    return bool(lost)
