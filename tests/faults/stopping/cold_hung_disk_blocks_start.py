#!/usr/bin/env python3
""" "A daemon starts as long as one directory can be read."

As `hung_disk_blocks_start`, but the disk has been mounted afresh, as after a reboot, so its directory is not in the kernel's
cache when it stops answering. `--control` leaves the disk working, and `--warm` leaves the cache. Needs root, FUSE and a loop device.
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


def save(data):
    path = c.file(os.urandom(8).hex(), data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0"


def launch():
    with open(c.dir + "/log", "w") as log:
        command = [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"]
        c.daemons[1] = subprocess.Popen(command, stderr=log)


def two_disks(host, text):
    dirs = 'dir = ["data", "%s/d"]' % bad.point
    return text.replace('dir = "data"', dirs) if host == 1 else text


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad, data = Device(c.dir + "/bad", c.dir + "/bad", 128 * MIB), os.urandom(4000)
    try:
        c.boot(two_disks)
        url = save(data)
        time.sleep(2)
        c.kill(1)
        if "--warm" not in sys.argv:
            run("umount", bad.point)
            run("mount", "-o", "loop", bad.node, bad.point)
        if "--control" not in sys.argv:
            bad.answers.clear()
        launch()
        start, got = time.time(), None
        while got != data and time.time() < start + 70:
            time.sleep(0.2)
            got = c.call(1, "GET", url, timeout=15)[1]
        took, log = time.time() - start, open(c.dir + "/log").read()
        if "--why" in sys.argv:
            print(log, c.daemons[1].poll())
            for task in glob.glob("/proc/%d/task/*" % c.daemons[1].pid):
                print(
                    [
                        open(task + "/" + f).read()[:500]
                        for f in ("comm", "syscall", "stack")
                    ]
                )
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    got == data,
    "%.0f s after the start a read gets %s, and the log %s the disk"
    % (
        took,
        "its bytes" if got == data else got,
        "names" if bad.point in log else "does not name",
    ),
)
