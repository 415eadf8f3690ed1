"""Asks hosts before a shuffle names them, since a batch or a reroute that is refused fails its coflow."""

import functools
from collections.abc import Iterable
from contextlib import suppress

from ._client import Client
from ._deadline import Deadline
from ._errors import RefusedError
from ._refusals import DrainingError, OverloadedError, OverQuotaError
from ._types import Flow, Status

_NO_BATCH = 2**32 - 1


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


@functools.lru_cache(256)
def members(_coflow: str) -> set[int]:
    """The hosts that this process knows to have a part in the coflow. They go on with it if they drain."""
    return set()


@functools.lru_cache(256)
def _silent(_coflow: str) -> set[int]:
    """The hosts that have kept one of this process's trials waiting, or were not available. They are not asked again."""
    return set()


def silent_hosts(status: Status) -> set[int]:
    return {trouble.host for trouble in status.troubles if trouble.kind == "silent"}


def unfit_strangers(
    client: Client, coflow: str, sender: int, hosts: set[int], deadline: Deadline
) -> set[int]:
    """Some of these hosts that may refuse the coflow for a drain. One that is silent may return with one."""
    known, silent = members(coflow), _silent(coflow)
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
        stocks = client.inventory(coflow, timeout=deadline.left)
        known.update([stock.host for stock in stocks])
        if unfit := unfit - known:
            return unfit
    return set()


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
