"""Asks hosts before a shuffle names them, since a batch or a reroute that is refused fails its coflow."""

import functools
from collections.abc import Iterable

from ._client import Client
from ._deadline import Deadline
from ._errors import RefusedError
from ._refusals import DrainingError
from ._types import Flow

_NO_BATCH = 2**32 - 1


def refusal(
    client: Client, coflow: str, hosts: Iterable[int], size: int, deadline: Deadline
) -> RefusedError | None:
    """It submits a flow of this size on each host, whose source never comes."""
    trial, path = client.new_id(timeout=deadline.left), f"{coflow}/{_NO_BATCH}/0"
    flows = [
        Flow(host, host, f"tagflow:flow/{path}", bytes=size, late=True)
        for host in hosts
    ]
    try:
        client.submit(trial, flows, lease_ms=10_000, timeout=deadline.left)
    except RefusedError as error:
        return error
    client.release(trial, timeout=deadline.left)
    return None


@functools.lru_cache(256)
def members(_coflow: str) -> set[int]:
    """The hosts that this process knows to have a part in the coflow. They go on with it if they drain."""
    return set()


def draining_stranger(
    client: Client, coflow: str, hosts: set[int], deadline: Deadline
) -> int | None:
    """One of these hosts that would refuse the coflow for a drain."""
    while strangers := hosts - members(coflow):
        error = refusal(client, coflow, strangers, 0, deadline)
        if not isinstance(error, DrainingError):
            break
        stocks = client.inventory(coflow, timeout=deadline.left)
        members(coflow).update([stock.host for stock in stocks])
        if error.problem.host not in members(coflow):
            return error.problem.host
    return None
