#!/usr/bin/env python3
"""One failed disk of several "costs a refetch of only its bytes".

One of a receiver's two disks dies, and fails all I/O with ENODEV, as Linux does for a SCSI or SATA disk that it has taken
offline. The sources are intact, so every flow must be readable within 40 s. `--control` fails with EIO.
Needs root, FUSE, and a kernel whose loop devices pass ENODEV on.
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
ERROR = "EIO" if "--control" in sys.argv else "ENODEV"


def run(*command):
    subprocess.run(command, check=True)


class Device:
    """An ext4 disk on a loop device, whose image is served through FUSE. Once `error` is set, all its I/O fails with that."""

    def __init__(self, base, point, size):
        self.point, self.node, self.error = point, base + ".device", 0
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
            elif code in (15, 16) and self.error:
                error = -self.error
            elif code in (15, 16):  # READ, WRITE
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
    data = os.urandom(20_000)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0", data


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 128 * MIB)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["data", "%s/d"]' % bad.point)
                if host == 1
                else text
            )
        )
        flows = [save("old%d" % number) for number in range(24)]
        time.sleep(3)
        bad.error = getattr(errno, ERROR)
        # New coflows keep coming, so the daemon also has writes by which to notice.
        for number in range(20):
            save("new%d" % number)
        end = time.time() + 40
        while time.time() < end and flows:
            answers = [c.call(1, "GET", url, timeout=20)[1] for url, _ in flows]
            wrong = [
                answer for answer, (_, data) in zip(answers, flows) if answer != data
            ]
            flows = [flow for answer, flow in zip(answers, flows) if answer != flow[1]]
        noticed = any(
            "out of use" in warning
            for warning in c.call(1, "GET", "/v1/host")[1]["warnings"]
        )
    finally:
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    not wrong,
    "after %s, %d of 24 flows cannot be read%s; the host %s the disk as out of use"
    % (
        ERROR,
        len(wrong),
        " (%(code)s: %(message)s)" % wrong[0] if wrong else "",
        "names" if noticed else "does not name",
    ),
)
