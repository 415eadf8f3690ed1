#!/usr/bin/env python3
"""docs/storage.md: when one of several disks hangs, "A read that has waited 10 s starts a refetch".

A reducer reads its 200 flows of 4 kB in one call, and the disk that has them hangs. The sources are intact, and the other disk works.
The read must end within 40 s. With `--control` the coflow has 2 flows. `--long` waits for the end. Needs root, FUSE and a loop device.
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
    """An ext4 disk on a loop device, whose image is served through FUSE. A read of the bytes `stuck` hangs, and no other."""

    def __init__(self, base, point, size):
        self.point, self.node, self.answers = point, base + ".device", threading.Event()
        self.answers.set()
        self.stuck, self.held = None, []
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
        attach = ["losetup", "--find", "--show", "--direct-io=on", self.node]
        loop = subprocess.check_output(attach, text=True).strip()
        run("mount", loop, point)
        run("losetup", "--detach", loop)

    def serve(self):
        while True:
            try:
                request = os.read(self.fuse, 2 * MIB)
            except OSError:
                return
            _, code, unique = struct.unpack_from("<IIQ", request)
            error, answer = 0, b""
            if code == 26:  # INIT
                answer = struct.pack(
                    "<IIIIHHI", 7, 22, 0, 32 | 1 << 15, 16, 12, 128 << 10
                )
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
            reply = struct.pack("<IiQ", 16 + len(answer), error, unique) + answer
            if code == 15 and self.stuck and self.stuck in answer:
                self.held.append(reply)
            else:
                os.write(self.fuse, reply)

    def let_go(self):
        self.stuck = None
        for reply in self.held:
            os.write(self.fuse, reply)

    def remove(self):
        subprocess.run(["umount", self.point], check=False)
        subprocess.run(["umount", "--lazy", self.node], check=False)


def two_disks(host, text):
    dirs = 'dir = ["data", "%s/d"]' % bad.point
    return text.replace('dir = "data"', dirs) if host == 1 else text


run("ip", "link", "set", "lo", "up")
FLOWS, SIZE = 2 if "--control" in sys.argv else 200, 4000
LIMIT = 40
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        # The second disk is added later, so that the flows are all on the first.
        c.boot(lambda host, text: two_disks(host, text).replace('["data", ', "["))
        parts = [os.urandom(SIZE) for _ in range(FLOWS)]
        flows = [
            {"from": 0, "to": 1, "path": c.file(str(n), part)}
            for n, part in enumerate(parts)
        ]
        url = c.submit(0, {"flows": flows})[0]
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(1)
        c.kill(1)
        config = c.home(1) + "/tagflow.toml"
        text = open(config).read().replace("dir = [", 'dir = ["data", ')
        open(config, "w").write(text)
        os.makedirs(c.home(1) + "/data", exist_ok=True)
        c.start(1)
        assert c.call(1, "GET", url + "/flows/0/0")[1] == parts[0]
        files = glob.glob(bad.point + "/d/segment-*")
        time.sleep(3)
        for path in files:
            os.posix_fadvise(
                file := os.open(path, os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED
            )
            os.close(file)
        bad.answers.clear()
        start = time.time()
        request = {"flows": [{"index": 0, "count": FLOWS}]}
        timeout = 400 if "--long" in sys.argv else LIMIT
        got = c.call(1, "POST", url + "/read", request, timeout=timeout)[1]
        took = time.time() - start
        assert took > 5, "the read did not reach the disk"
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
want = b"".join(struct.pack(">IIQ", 0, n, SIZE) + part for n, part in enumerate(parts))
finish(
    got == want and took < LIMIT,
    "with %d flows on the hung disk, after %.0f s the read has %s"
    % (FLOWS, took, "all its bytes" if got == want else str(got)[:200]),
)
