#!/usr/bin/env python3
"""When one of several disks hangs, "after 10 s, a read of it starts a refetch", and it costs only its own bytes.

A receiver has two disks. One stops answering, as a dying device does, while 16 reducers read flows that lie on it. All
sources are intact. 40 s later those readers must have their bytes, and a flow on the good disk must be readable too.
`--control` leaves the disk working. `--late` starts the readers only once the daemon has logged the hang.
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
    return url + "/flows/0/0"


def read(url, data):
    got[url] = c.call(1, "GET", url, timeout=40)[1] == data


run("ip", "link", "set", "lo", "up")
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
        flows, on_good, on_bad, got = [], [], [], {}
        while len(on_bad) < 16 or not on_good:
            assert len(flows) < 600, "the flows do not spread over both disks"
            flows += [
                (save(data, "f%d" % (len(flows) + n)), data)
                for n, data in enumerate(os.urandom(4000) for _ in range(40))
            ]
            held = b"".join(
                open(path, "rb").read()
                for path in glob.glob(bad.point + "/d/segment-*")
            )
            on_bad, on_good = (
                [f for f in flows if f[1] in held],
                [f for f in flows if f[1] not in held],
            )
        time.sleep(3)
        if "--control" not in sys.argv:
            bad.answers.clear()
        readers = [threading.Thread(target=read, args=flow) for flow in on_bad[:16]]
        if "--late" not in sys.argv:
            [reader.start() for reader in readers]
        # New coflows keep coming, so the daemon also has writes by which to notice the hang.
        end, count = time.time() + 20, 0
        while time.time() < end:
            save(os.urandom(2 * MIB), "new%d" % count)
            count += 1
            time.sleep(0.3)
        if "--late" in sys.argv:
            [reader.start() for reader in readers]
        noticed = "has stopped answering" in open(c.home(1) + "/log").read()
        bystander = c.call(1, "GET", on_good[0][0], timeout=20)[1]
        [reader.join() for reader in readers]
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
served = sum(got.values())
finish(
    served == 16 and bystander == on_good[0][1],
    "%d of 16 readers of the disk were served within 40 s; a read of a flow on the good disk got %s; the log %s the hang"
    % (
        served,
        "its bytes" if bystander == on_good[0][1] else bystander,
        "names" if noticed else "does not name",
    ),
)
