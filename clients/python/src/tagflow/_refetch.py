"""How a finished shuffle's partition is read though no host has it any more."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from ._client import Client
from ._deadline import Deadline
from ._errors import TagflowError
from ._refusals import ConflictError
from ._types import Move, Status, Stock

_LOOK_SECONDS = 2.0


@contextmanager
def refetching(
    client: Client, coflow: str, partition: int | None, maps: int, deadline: Deadline
) -> Iterator[Status]:
    """Waits for the verdict, and gives it. Then, and until the block ends, it has the partition sent again if that is lost.

    With no partition, it does so for any.
    """
    is_over = threading.Event()
    refused: set[int] = set()

    def look() -> Status:
        status = client.wait(coflow, timeout=deadline.left)
        _fetch_again(client, status, partition, maps, refused, deadline)
        return status

    def keep_looking() -> None:
        while not is_over.wait(_LOOK_SECONDS):
            # The read gives its own error.
            with suppress(TagflowError, TimeoutError):
                look()

    verdict = look()
    threading.Thread(target=keep_looking, daemon=True).start()
    try:
        yield verdict
    finally:
        is_over.set()


def _fetch_again(
    client: Client,
    status: Status,
    partition: int | None,
    maps: int,
    refused: set[int],
    deadline: Deadline,
) -> None:
    """The stand-in is this host, unless it is among those that have `refused` the flows."""
    lost = [
        risk.holders
        for risk in status.at_risk
        if risk.holders and {it.state for it in risk.holders} <= {"silent", "blocked"}
    ]
    if not lost:
        return
    if partition is not None:
        stocks = client.inventory(status.id, timeout=deadline.left)
        if len(_maps_at_hand(stocks, partition)) == maps:
            return
    holders = [holder for holders in lost for holder in holders]
    refused |= {it.host for it in holders if it.state == "blocked"}
    hosts = client.hosts(available=True, timeout=deadline.left).keys()
    here = client.host(timeout=deadline.left)["host"]
    if able := hosts - refused - {it.host for it in holders}:
        stand_in = min(able, key=lambda host: (host < here, host))
        moves = [Move(old, stand_in) for old in {it[0].host for it in lost}]
        # Another reader may have been first.
        with suppress(ConflictError):
            client.reroute(status.id, receivers=moves, timeout=deadline.left)


def _maps_at_hand(stocks: Iterable[Stock], partition: int) -> set[int]:
    """Each map chooses its own receivers, so a partition's pieces may be on several hosts."""
    return {
        it.batch
        for stock in stocks
        for lot in stock.lots or [stock]
        if not lot.missing
        for it in lot.saved
        if partition in range(it.index, it.index + it.count * it.stride, it.stride)
    }
