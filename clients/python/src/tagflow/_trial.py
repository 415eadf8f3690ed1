"""Asks hosts before a shuffle names them, since a batch or a reroute that is refused fails its coflow."""

import functools
import math
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from ._client import Client
from ._deadline import Deadline
from ._errors import RefusedError
from ._refusals import DrainingError, OverloadedError, OverQuotaError
from ._spool import Spool
from ._types import Flow, Status

_NO_BATCH = 2**32 - 1
# A host that moves off takes batches until it has had none for a quarter of the host timeout. This is a third of that.
_SURE_SHARE = 1 / 12


def ask(
    client: Client, coflow: str, hosts: Iterable[int], size: int, deadline: Deadline
) -> RefusedError | Status:
    """It submits a flow of this size on each host, whose source never comes."""
    trial = client.new_id(timeout=deadline.left)
    path = f"tagflow:flow/{coflow}/{_NO_BATCH}/0"
    flows = [Flow(it, it, path, bytes=size, late=True) for it in hosts]
    try:
        status = client.submit(trial, flows, lease_ms=10_000, timeout=deadline.left)
    except RefusedError as error:
        return error
    client.release(trial, timeout=deadline.left)
    return status


@dataclass
class _Seen:
    """What this process knows of a coflow."""

    # The hosts that have a part in it. They go on with it if they drain, unless they move off.
    members: set[int] = field(default_factory=set)
    # Those that have kept a trial waiting, or were not available. They are not asked again.
    silent: set[int] = field(default_factory=set)
    last_batch: float = math.inf


@functools.lru_cache(256)
def _seen(_coflow: str) -> _Seen:
    return _Seen()


def note_batch(coflow: str, hosts: set[int], began: float) -> None:
    seen = _seen(coflow)
    seen.members.update(hosts)
    seen.last_batch = began


def silent_hosts(status: Status) -> set[int]:
    return {trouble.host for trouble in status.troubles if trouble.kind == "silent"}


def unfit_strangers(
    client: Client, coflow: str, here: Spool, hosts: set[int], deadline: Deadline
) -> set[int]:
    """Some of these hosts that may refuse the coflow for a drain. One that is silent may return with one."""
    seen, sender = _seen(coflow), here.host
    known, silent = seen.members, seen.silent
    gap = time.monotonic() - seen.last_batch
    if gap > here.host_timeout * _SURE_SHARE and isinstance(
        ask(client, coflow, hosts, 0, deadline), RefusedError
    ):
        _learn_members(client, coflow, deadline)
    while strangers := hosts - known:
        if not (unfit := strangers & silent - {sender}):
            answer = ask(client, coflow, strangers, 0, deadline)
            if isinstance(answer, Status):
                unfit = silent_hosts(answer) - {sender}
                silent.update(unfit)
            elif isinstance(answer, DrainingError):
                unfit = strangers & {answer.problem.host}
            elif isinstance(answer, OverQuotaError | OverloadedError):
                unfit = _unavailable(client, sender, strangers, deadline)
                silent.update(unfit - {sender})
        if not unfit:
            break
        _learn_members(client, coflow, deadline)
        if unfit := unfit - known:
            return unfit
    return set()


def _learn_members(client: Client, coflow: str, deadline: Deadline) -> None:
    stocks, known = (
        client.inventory(coflow, timeout=deadline.left),
        _seen(coflow).members,
    )
    holders = (holder for stock in stocks for holder in stock.holders)
    leaving = {it.host for it in holders if it.state == "leaving"}
    # The inventory does not show a host that only sends.
    if "unmoved_coflows" in (here := client.host(timeout=deadline.left)):
        leaving.add(here["host"])
    known.update({it.host for it in stocks} - leaving)
    known.difference_update(leaving)


def _unavailable(
    client: Client, sender: int, hosts: set[int], deadline: Deadline
) -> set[int]:
    """For a tenant that may have no more coflows. It is the second choice, since it asks every host of the cluster."""
    with suppress(RefusedError):
        if sender in hosts and client.host(timeout=deadline.left)["draining"]:
            return {sender}
        available = client.hosts(available=True, timeout=deadline.left)
        return hosts - available.keys() - {sender}
    return set()
