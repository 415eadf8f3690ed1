"""Links that can be cut, and disks that can lose power. Both need root."""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

ISOLATED = "CHECK_IS_ISOLATED"
# EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH.
SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


def run(*words: str | Path) -> None:
    subprocess.run(words, check=True)


def isolate() -> None:
    """Starts the program again with a network, mounts and processes of its own, which end with it."""
    if ISOLATED not in os.environ:
        spaces = "--net", "--mount", "--pid", "--kill-child", "--mount-proc"
        line = ["unshare", *spaces, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(line[0], line, os.environ | {ISOLATED: "1"})
    run("ip", "link", "set", "lo", "up")


def cut(links: list[tuple[str, str]]) -> None:
    """Drops what the first address of each pair sends to the second."""
    rules = "".join(f"ip saddr {a} ip daddr {b} drop; " for a, b in links)
    chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
    run("nft", f"table ip cut {{ {chain}; }}")


def heal() -> None:
    run("nft", "delete table ip cut")


def make_disk(path: Path) -> None:
    run("truncate", "--size=4G", f"{path}.image")
    run("mkfs.ext4", "-q", "-E", "lazy_journal_init", f"{path}.image")
    mount(path)


def mount(path: Path) -> None:
    run("mount", "--mkdir", "-o", "loop,discard,noinit_itable", f"{path}.image", path)


def remove_disk(path: Path) -> None:
    if path.is_mount():
        run("umount", path)
        Path(f"{path}.image").unlink()


def cut_power(paths: list[Path]) -> None:
    """Drops whatever these file systems have not written. Their daemons must have ended."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, NO_FLUSH)
        os.close(descriptor)
    for path in paths:
        run("umount", path)
        mount(path)
