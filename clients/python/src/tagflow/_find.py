"""Finds a daemon that the caller has not named, in the same order as the command does."""

import os
import socket
import stat
from contextlib import suppress
from pathlib import Path

from ._errors import NoDaemonError

INSTALLED = Path("/run/tagflow/api.sock")


def find(host: int | None) -> str:
    """The socket of that host of the local cluster, or else of any daemon on this machine."""
    name = os.environ.get("TAGFLOW_CLUSTER")
    may_be_installed = host is None and not name
    if may_be_installed and os.path.exists(INSTALLED):
        return str(INSTALLED)
    name = name or "local"
    sockets = _local_sockets(name)
    if host is None:
        for path in sockets.values():
            if _listens(path):
                return path
    elif host in sockets:
        return sockets[host]
    elif sockets:
        raise NoDaemonError(f"the local cluster {name!r} has no host {host}")
    # The directory stays while an installed daemon restarts.
    if may_be_installed and INSTALLED.parent.exists():
        return str(INSTALLED)
    raise NoDaemonError(
        f"no local cluster named {name!r} is running: start one with "
        "`tagflow cluster start`, or name a daemon in TAGFLOW_SOCKET"
    )


def _local_sockets(name: str) -> dict[int, str]:
    directory = Path(f"/tmp/tagflow-{os.getuid()}-{name}")
    with suppress(FileNotFoundError):
        # Any user could have made a directory of that name.
        found = directory.lstat()
        if stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid():
            homes = directory.glob("host-*")
            hosts = sorted(int(home.name.removeprefix("host-")) for home in homes)
            return {host: f"{directory}/host-{host}/api.sock" for host in hosts}
    return {}


def _listens(path: str) -> bool:
    with socket.socket(socket.AF_UNIX) as sock:
        sock.setblocking(False)
        return sock.connect_ex(path) == 0
