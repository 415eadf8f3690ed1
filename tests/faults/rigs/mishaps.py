"""Block snapshots, lost writebacks, and reads that follow a flow to its host."""

import contextlib
import ctypes
import errno
import os
import sys
from unittest import mock

import device

CONTROL = "--control" in sys.argv


def join(c, hosts, transient=False):
    token = c.token()
    for host in hosts:
        c.machine(host, token, [0], transient)
        c.start(host)
    assert c.settled()


def said(answer):
    """A call's state or error code."""
    body = answer[1]
    return (body.get("failure") or body).get("code") or body["state"]


def read(c, host, url, data, batch=0, query="", timeout=30):
    """`ok`, `wrong bytes`, or an error's code. It follows `wrong_host`."""
    for _ in range(4):
        body = c.call(host, "GET", f"{url}/flows/{batch}/0{query}", timeout=timeout)[1]
        if not isinstance(body, dict):
            return "ok" if body == data else "wrong bytes"
        if body["code"] != "wrong_host" or body.get("host") not in c.daemons:
            break
        host = body["host"]
    return body["code"]


def snapshot(disk, path):
    """A block snapshot of a mounted `Image`."""
    device.run("fsfreeze", "--freeze", disk.point)
    device.run("cp", "--sparse=always", disk.path, path)
    device.run("fsfreeze", "--unfreeze", disk.point)


def mount_snapshot(path, point):
    disk = device.Image.__new__(device.Image)
    disk.path, disk.point = path, point
    disk.mount()
    return disk


def xfs_device(base, point):
    return failing_device("xfs", base, point)


def failing_device(kind, base, point):
    """The rig's failing disk, with another file system."""
    plain = device.run

    def run(*command):
        plain(
            *(
                ("mkfs." + kind, "-q", command[-1])
                if command[0] == "mkfs.ext4"
                else command
            )
        )

    with mock.patch.object(device, "run", run):
        return device.Device(base, point, 320 << 20)


def lose_writeback(disk, path, error=errno.EIO):
    """The disk fails for just this file's writeback. Another program takes the error, and the pages are evicted."""
    with open(path, "rb") as file:
        whole, write_and_wait = ctypes.c_int64(0), 7
        disk.error = error
        failed = ctypes.CDLL(None).sync_file_range(
            file.fileno(), whole, whole, write_and_wait
        )
        disk.error = 0
        assert failed, "something else has written the file out"
        with contextlib.suppress(OSError):
            os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
