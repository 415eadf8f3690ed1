"""Small disks for Spark's directories, which can hang or fill up."""

import errno
import itertools
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

# So many that a name seldom shares its subdirectory, as on a worker with many disks.
SUBDIRECTORIES = 4096


def mount(disk: Path, cleanup: ExitStack) -> bool:
    """Makes that directory a file system of its own, if it may."""
    image = disk.with_suffix(".image")
    disk.mkdir()
    for command in (
        ["truncate", "-s", "256M", str(image)],
        ["mkfs.ext4", "-q", "-N", str(2 * SUBDIRECTORIES), str(image)],
        ["mount", "-o", "loop", str(image), str(disk)],
    ):
        try:
            subprocess.run(command, capture_output=True, check=True)
        except (FileNotFoundError, subprocess.CalledProcessError):
            return False
    cleanup.callback(subprocess.call, ["umount", "--lazy", str(disk)])
    return True


def subdirectory(name: str) -> int:
    """As Spark chooses it, by Java's hash of the name."""
    code = 0
    for letter in name:
        code = (31 * code + ord(letter) + 2**31) % 2**32 - 2**31
    return abs(code) % SUBDIRECTORIES


def make_subdirectories(disk: Path, *but: str) -> None:
    """Leaves Spark none to make, except for files of these names."""
    for blocks in disk.glob("*/*/blockmgr-*"):
        for number in set(range(SUBDIRECTORIES)) - set(map(subdirectory, but)):
            (blocks / f"{number:02x}").mkdir(exist_ok=True)


@contextmanager
def frozen(disk: Path) -> Iterator[None]:
    """Writes hang, and reads go on."""
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)


@contextmanager
def full(disk: Path) -> Iterator[None]:
    """It has no room for another file or directory."""
    try:
        for number in itertools.count():
            (disk / f"other-{number}").touch()
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    yield
