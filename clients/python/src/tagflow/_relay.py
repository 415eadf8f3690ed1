"""Lets another host send a map that was written on this one."""

import threading
import time
from contextlib import ExitStack, suppress

from ._client import Client
from ._deadline import Deadline
from ._errors import TagflowError
from ._files import MapFiles
from ._types import Source

# How long the copy outlasts this process.
_LEASE_MS = 3_600_000
_PAUSE_SECONDS = 0.5


def open_relay(client: Client, deadline: Deadline) -> str:
    """An empty coflow for one map's files."""
    coflow = client.new_id(timeout=deadline.left)
    client.open(coflow, independent=True, lease_ms=_LEASE_MS, timeout=deadline.left)
    return coflow


def awaited(coflow: str) -> Source:
    """What `relayed` will give."""
    return Source(f"tagflow:flow/{coflow}/0/0", index=f"tagflow:flow/{coflow}/0/1")


def relayed(client: Client, coflow: str, files: MapFiles, deadline: Deadline) -> Source:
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
