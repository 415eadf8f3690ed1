"""The files that maps write. They are the flows' sources, so they go only once the coflow is released."""

import hashlib
import math
import os
import shutil
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path

from ._client import Client
from ._errors import TagflowError
from ._refusals import ExpiredError, ForbiddenError, NotFoundError, SourceForbiddenError
from ._types import Problem

_GROWTH = 1.25
_PAUSE_SECONDS = 0.5

# The directories that a thread looks after, each with that thread's process.
_swept: dict[tuple[int, Path], threading.Thread] = {}


class Spool:
    """One host's directory for each shuffle, named `tagflow.COFLOW.DAEMON`."""

    def __init__(self, client: Client, parent: Path | None, timeout: float) -> None:
        about = client.host(timeout=timeout)
        self.host: int = about["host"]
        if not (parent or about["roots"]):
            message = f"host {self.host} has no root to keep a shuffle's files in"
            raise SourceForbiddenError(
                Problem(SourceForbiddenError.code, message, self.host)
            )
        self._client = client
        self._parent = parent or Path(about["roots"][0])
        # Clusters may share a root, and only a coflow's own can say that it is over.
        self._daemon = hashlib.sha256(os.fsencode(client.endpoint)).hexdigest()[:16]

    def directory(self, coflow: str) -> Path:
        """Makes it. It is deleted after the release, as are any that dead processes have left."""
        directory = self._parent / f"tagflow.{coflow}.{self._daemon}"
        directory.mkdir(exist_ok=True)
        if (os.getpid(), directory) not in _swept:
            for found in self._parent.glob(f"tagflow.*.{self._daemon}"):
                thread = threading.Thread(
                    target=_sweep, args=(self._client, found), daemon=True
                )
                if _swept.setdefault((os.getpid(), found), thread) is thread:
                    thread.start()
        return directory

    def delete(self, coflow: str) -> None:
        """Deletes a released coflow's files on this machine."""
        for directory in self._parent.glob(f"tagflow.{coflow}.*"):
            shutil.rmtree(directory, ignore_errors=True)


def _sweep(client: Client, directory: Path) -> None:
    coflow = directory.name.split(".")[1]
    # The directory is gone, or is not this application's to judge.
    with suppress(OSError, ValueError, ForbiddenError, NotFoundError):
        while not (_is_due(directory, coflow) and _is_released(client, coflow)):
            time.sleep(_PAUSE_SECONDS)
        shutil.rmtree(directory)
    del _swept[os.getpid(), directory]


def _is_due(directory: Path, coflow: str) -> bool:
    """Whether to ask about the coflow now. The directory's time says when any process last did.

    Asking renews the lease. So all hosts ask at the same ages of the coflow, ever further apart,
    and the lease of a dead owner runs out in one of the gaps.
    """
    born = (uuid.UUID(coflow).int >> 80) / 1000
    then, now = (
        int(math.log(max(moment - born, 1), _GROWTH))
        for moment in (directory.stat().st_mtime, time.time())
    )
    if then != now:
        os.utime(directory)
    return then != now


def _is_released(client: Client, coflow: str) -> bool:
    try:
        return client.status(coflow).released
    except ExpiredError:
        return True
    except (ForbiddenError, NotFoundError):
        raise
    except TagflowError:
        return False
