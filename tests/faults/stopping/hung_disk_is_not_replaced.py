#!/usr/bin/env python3
"""A new disk that is mounted at a dead one's path is taken up with no restart.

One of a receiver's two disks hangs for good while coflows arrive. It is unmounted, and an empty one is mounted there.
Needs root, FUSE and a loop device.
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

from rig import MIB, Cluster, finish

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


def save(data, name):
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    flows[url + "/flows/0/0"] = data


run("ip", "link", "set", "lo", "up")
flows = {}
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["%s", "%s/d"]' % (good, bad.point))
                if host == 1
                else text
            )
        )
        bad.answers.clear()
        for number in range(15):
            save(os.urandom(2 * MIB), "new%d" % number)
            time.sleep(1)
        run("umount", "--lazy", "--no-canonicalize", bad.point)
        run("mount", "-t", "tmpfs", "disk", bad.point)
        end = time.time() + 20
        while (
            not (files := glob.glob(bad.point + "/d/journal-*")) and time.time() < end
        ):
            save(os.urandom(2 * MIB), "later%f" % time.time())
            time.sleep(1)
        bad.answers.set()
        save(os.urandom(2 * MIB), "last")
        unread = sum(c.call(1, "GET", url)[1] != data for url, data in flows.items())
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    files and not unread,
    "20 s after it was mounted, the new disk has %d files of the journal; once the old one answers, %d flows cannot be read"
    % (len(files), unread),
)
