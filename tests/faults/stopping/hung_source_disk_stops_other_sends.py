#!/usr/bin/env python3
""" "A source whose read hangs is set aside after 250 ms, and stops no other."

A sender's local ext4 disk stops answering while another program reads it, so its queue fills. A coflow then names fourteen
sources on it that are not in the page cache. The next coflow, from a sound disk of the same host, must complete. The host
timeout is 8 s. `--control` has the same hang with no reader. Needs root, FUSE and a loop device.
"""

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
READER = """import os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
input()
for at in range(0, 40 << 20, 65536):
    os.posix_fadvise(fd, at, 4096, os.POSIX_FADV_WILLNEED)"""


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


def submit(paths):
    return c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": path} for path in paths]}
    )[0]


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad, reader = Device(c.dir + "/bad", c.root + "/bad", 256 * MIB), None
    try:
        c.boot(
            lambda host, text: text.replace(
                "host_timeout_ms = 60000", "host_timeout_ms = 8000"
            )
        )
        good, cold = (
            c.file("good", os.urandom(MIB)),
            [c.file("bad/%d" % n, os.urandom(MIB)) for n in range(15)],
        )
        output = c.file("bad/output", bytes(40 * MIB))
        run("sync", "-f", bad.point)
        assert c.outcome(2, submit([good, cold.pop()]), 15) == "complete"
        for path in cold + [output]:
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if "--control" not in sys.argv:
            reader = subprocess.Popen(
                [sys.executable, "-c", READER, output],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
            reader.stdout.readline()
        bad.answers.clear()
        if reader:
            reader.stdin.write(b"\n")
            while "blk_mq_get_tag" not in open("/proc/%d/stack" % reader.pid).read():
                assert reader.poll() is None, "the queue did not fill"
                time.sleep(0.1)
        time.sleep(1)
        submit(cold)
        time.sleep(1)
        start = time.time()
        end = c.outcome(2, submit([good]), 30)
        took, (status, answer) = (
            time.time() - start,
            c.call(0, "GET", "/v1/host", timeout=3),
        )
    finally:
        bad.answers.set()
        if reader:
            reader.kill()
            reader.wait()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    end == "complete" and status == 200,
    "after %.1f s the sound disk's coflow is %s, and GET /v1/host gives %s"
    % (took, end, status or answer["code"]),
)
