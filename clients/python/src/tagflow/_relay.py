"""Lets another host send a map that was written on this one."""

import hashlib
import itertools
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, suppress

from ._client import Client
from ._deadline import Deadline
from ._errors import RefusedError, TagflowError
from ._files import MapFiles
from ._types import Source, Status

# How long the copy outlasts this process.
_LEASE_MS = 3_600_000
_PAUSE_SECONDS = 0.5
# An ID that no daemon has issued may wait for a host that is down.
_OWN_ID_SECONDS = 5.0
# The bits of an ID that are random.
_RANDOM = 2**62 - 1


def _ids(shuffle: str, map: int) -> Iterator[str]:
    """The IDs of the relays that a map awaits, in their order of use. Every process gets the same."""
    for number in itertools.count():
        digest = hashlib.sha256(f"{shuffle}/{map}/{number}".encode()).digest()
        bits = int.from_bytes(digest, "big") & _RANDOM
        yield str(uuid.UUID(int=uuid.UUID(shuffle).int ^ bits))


def _open(client: Client, coflow: str, timeout: float) -> Status:
    return client.open(coflow, independent=True, lease_ms=_LEASE_MS, timeout=timeout)


def open_relay(client: Client, deadline: Deadline) -> str:
    """An empty coflow for one map's files."""
    return _open(client, client.new_id(timeout=deadline.left), deadline.left).id


def open_known_relay(
    client: Client, shuffle: str, map: int, deadline: Deadline
) -> str | None:
    """One that `find_relays` gives, if the cluster takes its ID. Do not release it while it is empty: others may await it."""
    with suppress(RefusedError, TimeoutError):
        for coflow in _ids(shuffle, map):
            status = _open(client, coflow, deadline.cap(_OWN_ID_SECONDS))
            if status.state == "open" and not status.flows:
                return coflow
    return None


def find_relays(
    client: Client, shuffle: str, map: int, deadline: Deadline
) -> Iterator[str]:
    """The relays that the map may be waiting for."""
    with suppress(RefusedError, TimeoutError):
        for coflow in _ids(shuffle, map):
            status = client.status(coflow, timeout=deadline.cap(_OWN_ID_SECONDS))
            if status.state == "open":
                yield coflow


def awaited(coflow: str) -> Source:
    """What `keep` will give."""
    return Source(f"tagflow:flow/{coflow}/0/0", index=f"tagflow:flow/{coflow}/0/1")


def relayed(client: Client, files: MapFiles, deadline: Deadline) -> tuple[str, Source]:
    """Keeps the files in a new coflow. Nothing awaits it, so a refusal fails nothing else."""
    coflow = open_relay(client, deadline)
    try:
        return coflow, keep(client, coflow, files, deadline)
    except RefusedError:
        client.release(coflow, timeout=deadline.left)
        raise


def keep(client: Client, coflow: str, files: MapFiles, deadline: Deadline) -> Source:
    """Has this host keep a copy of the files for as long as they exist."""
    held = ExitStack()

    def release() -> None:
        while files.data.exists():
            time.sleep(_PAUSE_SECONDS)
        with held, suppress(TagflowError):
            client.release(coflow)

    paths = [files.data, files.index]
    data, index = client.keep_files(coflow, 0, paths, timeout=deadline.left)
    # Only the attempt that has filled it may release it.
    client._hold(coflow, held, deadline.left)
    threading.Thread(target=release, daemon=True).start()
    client.seal(coflow, timeout=deadline.left)
    return Source(data, index=index)
