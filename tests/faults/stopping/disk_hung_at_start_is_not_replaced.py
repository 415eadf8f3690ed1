#!/usr/bin/env python3
"""A new disk that is mounted at a hung one's path is taken up with no restart.

A receiver starts while one of its two disks hangs, with nothing of that disk cached. It goes on without it. The disk is unmounted, and an empty one is mounted.
With `--control` the directory's name is still in the kernel's cache at the start. With `--link` a link leads to the disk. Needs root, FUSE and a loop device.
"""

import ctypes
import errno
import glob
import os
import struct
import subprocess
import sys
import threading
import time

from rig import BINARY, MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True)


class Device:
    """An ext4 disk on a loop device, whose image is served through FUSE. While `answers` is clear, its I/O hangs."""

    def __init__(self, base, point, size):
        self.point, self.node, self.answers = point, base + ".device", threading.Event()
        self.answers.set()
        self.image, self.size = os.open(base + ".image", os.O_RDWR | os.O_CREAT), size
        os.ftruncate(self.image, size)
        run(
            "mkfs.ext4",
            "-q",
            "-E",
            "lazy_itable_init=0,lazy_journal_init=0",
            base + ".image",
        )
        open(self.node, "w").close()
        self.fuse = os.open("/dev/fuse", os.O_RDWR)
        options = b"fd=%d,rootmode=100000,user_id=0,group_id=0" % self.fuse
        assert (
            ctypes.CDLL(None).mount(b"disk", self.node.encode(), b"fuse", 0, options)
            == 0
        )
        threading.Thread(target=self.serve, daemon=True).start()
        os.mkdir(point)
        run("mount", "-o", "loop", self.node, point)

    def serve(self):
        while True:
            try:
                request = os.read(self.fuse, 2 * MIB)
            except OSError:
                return
            _, code, unique = struct.unpack_from("<IIQ", request)
            error, answer = 0, b""
            if code == 26:  # INIT
                answer = struct.pack("<IIIIHHI", 7, 22, 0, 32, 16, 12, 128 << 10)
            elif code == 3:  # GETATTR
                answer = struct.pack(
                    "<QII6Q10I",
                    3600,
                    0,
                    0,
                    1,
                    self.size,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0o100600,
                    1,
                    0,
                    0,
                    0,
                    4096,
                    0,
                )
            elif code == 14:  # OPEN, with no cache
                answer = struct.pack("<QII", 0, 1, 0)
            elif code in (15, 16):  # READ, WRITE
                self.answers.wait()
                _, offset, size = struct.unpack_from("<QQI", request, 40)
                answer = (
                    os.pread(self.image, size, offset)
                    if code == 15
                    else struct.pack(
                        "<II", os.pwrite(self.image, request[80 : 80 + size], offset), 0
                    )
                )
            elif code in (2, 36, 42):  # These take no answer.
                continue
            elif code not in (18, 20, 25):  # RELEASE, FSYNC, FLUSH
                error = -errno.ENOSYS
            os.write(
                self.fuse, struct.pack("<IiQ", 16 + len(answer), error, unique) + answer
            )

    def remove(self):
        subprocess.run(["umount", self.point], check=False)
        subprocess.run(["umount", "--lazy", self.node], check=False)


def save(name):
    data = os.urandom(2 * MIB)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0", data


def launch():
    with open(c.home(1) + "/log", "w") as log:
        c.daemons[1] = subprocess.Popen(
            [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"], stderr=log
        )
    end = time.time() + 70
    while (
        c.call(1, "GET", "/healthz", timeout=1)[0] != 200
        and c.daemons[1].poll() is None
        and time.time() < end
    ):
        time.sleep(0.2)


PATIENCE = 8 if "--link" in sys.argv else 20


def replace():
    """Whether the daemon takes up a new disk within `PATIENCE` seconds."""
    run("umount", "--lazy", "--no-canonicalize", bad.point)
    run("mount", "-t", "tmpfs", "disk", bad.point)
    end = time.time() + PATIENCE
    while not glob.glob(bad.point + "/d/journal-*") and time.time() < end:
        save("later")
        time.sleep(1)
    return bool(glob.glob(bad.point + "/d/journal-*"))


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        path = bad.point
        if "--link" in sys.argv:
            path = c.dir + "/link"
            os.symlink(bad.point, path)
        dirs = 'dir = ["%s", "%s/d"]' % (good, path)
        c.boot(
            lambda host, text: text.replace('dir = "data"', dirs) if host == 1 else text
        )
        save("first")
        c.kill(1)
        if "--control" not in sys.argv:
            run("umount", bad.point)
            run("mount", "-o", "loop", bad.node, bad.point)
        bad.answers.clear()
        launch()
        save("second")
        time.sleep(12)
        taken = replace()
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    taken,
    "%d s after it was mounted, the new disk is %s"
    % (PATIENCE, "in use" if taken else "still empty"),
)
