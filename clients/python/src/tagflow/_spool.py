"""The files that maps write. They are the flows' sources, so they go only once the coflow is released."""

import errno
import fcntl
import hashlib
import math
import os
import secrets
import shutil
import stat
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from ._client import Client
from ._errors import TagflowError
from ._refusals import ExpiredError, ForbiddenError, NotFoundError, SourceForbiddenError
from ._types import Problem

# The daemon may be any user, so all may pass. They cannot list the names, which are secret.
_UNLISTED = 0o711
_GROWTH = 1.25
_PAUSE_SECONDS = 0.5

# The directories that a thread looks after, each with that thread's process.
_swept: dict[tuple[int, Path], threading.Thread] = {}


class Spool:
    """One host's directory for each shuffle, named `tagflow.COFLOW.DAEMON`."""

    def __init__(self, client: Client, parent: Path | None, timeout: float) -> None:
        about = client.host(timeout=timeout)
        self.host: int = about["host"]
        self.host_timeout: float = about.get("host_timeout_ms", 0) / 1000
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
        directory.mkdir(_UNLISTED, exist_ok=True)
        _check_own(directory)
        if (os.getpid(), directory) not in _swept:
            for found in self._parent.glob(f"tagflow.*.{self._daemon}"):
                thread = threading.Thread(
                    target=_sweep, args=(self._client, found), daemon=True
                )
                if _swept.setdefault((os.getpid(), found), thread) is thread:
                    thread.start()
        return directory

    def pin(self, coflow: str, until: ExitStack) -> None:
        """Keeps every process from sweeping the coflow's directory, even if the coflow is released."""
        is_there = False
        while not is_there:
            directory = self.directory(coflow)
            with suppress(FileNotFoundError):
                is_there = until.enter_context(_locked(directory, fcntl.LOCK_SH))

    def rewrites(self, coflow: str) -> Path:
        """The directory for maps that are written again. All of this host's processes get the same."""
        parent = self.directory(coflow) / "again"
        if not parent.exists():
            publish(parent, {secrets.token_hex(16): None})
        return next(parent.iterdir())

    def can_send(self, timeout: float) -> bool:
        """Whether this process can write files here that its daemon would take."""
        about = self._client.host(timeout=timeout)
        return (
            not about["draining"]
            and any(map(self._parent.is_relative_to, about["roots"]))
            and os.access(self._parent, os.W_OK | os.X_OK)
        )

    def delete(self, coflow: str) -> None:
        """Deletes a released coflow's files on this machine."""
        for directory in self._parent.glob(f"tagflow.{coflow}.*"):
            shutil.rmtree(directory, ignore_errors=True)


def _check_own(directory: Path) -> None:
    """Whoever may write the root can make the name first."""
    # One that has just been swept is made again.
    with suppress(FileNotFoundError):
        found, own = directory.lstat(), os.geteuid()
        if found.st_uid != own:
            # NFS can give this process's files another owner.
            with tempfile.TemporaryFile(dir=directory.parent) as file:
                own = os.fstat(file.fileno()).st_uid
        if found.st_uid != own or not stat.S_ISDIR(found.st_mode):
            cause = "another user has made this shuffle's directory"
            raise PermissionError(errno.EACCES, cause, str(directory))


def publish(directory: Path, entries: Mapping[str, Path | None]) -> bool:
    """Makes it in one step, with links to these files or with empty directories. Returns False if it exists."""
    draft = directory.with_name(secrets.token_hex(16))
    draft.mkdir(_UNLISTED)
    for name, file in entries.items():
        if file:
            os.link(file, draft / name)
        else:
            (draft / name).mkdir(_UNLISTED)
    try:
        draft.rename(directory)
    except OSError as error:
        if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
            raise
        shutil.rmtree(draft)
        return False
    return True


def _sweep(client: Client, directory: Path) -> None:
    coflow = directory.name.split(".")[1]
    # The directory is gone, or is not this application's to judge.
    with suppress(OSError, ValueError, ForbiddenError, NotFoundError):
        while not (_is_due(directory, coflow) and _is_released(client, coflow)):
            time.sleep(_PAUSE_SECONDS)
        while not _delete_unless_pinned(directory):
            time.sleep(_PAUSE_SECONDS)
    del _swept[os.getpid(), directory]


def _delete_unless_pinned(directory: Path) -> bool:
    with suppress(BlockingIOError), _locked(directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
        shutil.rmtree(directory)
        return True
    return False


@contextmanager
def _locked(directory: Path, how: int) -> Iterator[bool]:
    """Gives whether the directory still exists."""
    with ExitStack() as held:
        descriptor = os.open(directory, os.O_RDONLY)
        held.callback(os.close, descriptor)
        fcntl.flock(descriptor, how)
        # A forked child may keep the descriptor open.
        held.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
        yield os.fstat(descriptor).st_nlink > 0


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
