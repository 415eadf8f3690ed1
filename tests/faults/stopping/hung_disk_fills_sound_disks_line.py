#!/usr/bin/env python3
"""A source whose read hangs is set aside after 250 ms, and stops no other.

A sender has two disks, and one stops answering. One coflow has 20 flows that each join a block from the sound disk and one from
the hung disk, as a reducer's input does where maps wrote to both. Nothing is in the page cache. The next coflow names only a file on
the sound disk, and must complete. The host timeout is 6 s. With `--control` the 20 flows have both their blocks on the hung disk.
Needs root, FUSE and a loop device."""

import ctypes
import errno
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


def block(path):
    return {"path": path, "offset": 0, "length": 4096}


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.root + "/bad", 256 * MIB)
    try:
        c.boot(
            lambda host, text: text.replace(
                "host_timeout_ms = 60000", "host_timeout_ms = 6000"
            )
        )
        first = "bad/first-%d" if "--control" in sys.argv else "good/%d"
        pairs = [
            [c.file(name % n, os.urandom(4096)) for name in (first, "bad/%d")]
            for n in range(20)
        ]
        sound = c.file("good/sound", os.urandom(MIB))
        run("sync", "-f", bad.point, c.root)
        for path in sum(pairs, [sound]):
            with open(path, "rb") as file:
                file.read()  # Its access time is then written.
                run("sync", "-f", path)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        bad.answers.clear()
        c.submit(
            2,
            {
                "flows": [
                    {"from": 0, "to": 1, "extents": [block(p) for p in pair]}
                    for pair in pairs
                ]
            },
        )
        time.sleep(4)
        url = c.submit(2, {"flows": [{"from": 0, "to": 3, "path": sound}]})[0]
        status = c.call(2, "GET", url + "?wait_ms=15000")[1]
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    status.get("state") == "complete",
    "the sound disk's coflow is %s %s"
    % (status.get("state"), status.get("failure", "")),
)
