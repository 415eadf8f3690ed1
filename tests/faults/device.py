"""A disk that hangs or fails on demand. Needs root, FUSE and a loop device."""

import ctypes
import errno
import os
import struct
import subprocess
import threading

from rig import MIB

FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC = 2, 3, 14, 15, 16, 18, 20
FLUSH, INIT, INTERRUPT, BATCH_FORGET = 25, 26, 36, 42
BIG_WRITES, ASYNC_DIO = 1 << 5, 1 << 15


def run(*command):
    subprocess.run(command, check=True)


class Device:
    """An ext4 disk on a loop device, whose image is served through FUSE.

    While `answers` is clear, its I/O hangs. Once `error` is set, its I/O fails with that.
    If it is `concurrent`, a read of the bytes `stuck` hangs until `let_go`, and no other.
    """

    def __init__(self, base, point, size, concurrent=False):
        self.point, self.node, self.answers = point, base + ".device", threading.Event()
        self.answers.set()
        self.error, self.stuck, self.held = 0, None, []
        self.flags = BIG_WRITES | (ASYNC_DIO if concurrent else 0)
        self.image, self.size = os.open(base + ".image", os.O_RDWR | os.O_CREAT), size
        os.ftruncate(self.image, size)
        eager = "lazy_itable_init=0,lazy_journal_init=0"
        run("mkfs.ext4", "-q", "-E", eager, base + ".image")
        open(self.node, "w").close()
        self.fuse = os.open("/dev/fuse", os.O_RDWR)
        options = b"fd=%d,rootmode=100000,user_id=0,group_id=0" % self.fuse
        mount = ctypes.CDLL(None).mount
        assert mount(b"disk", self.node.encode(), b"fuse", 0, options) == 0
        threading.Thread(target=self.serve, daemon=True).start()
        os.mkdir(point)
        if concurrent:
            attach = ["losetup", "--find", "--show", "--direct-io=on", self.node]
            loop = subprocess.check_output(attach, text=True).strip()
            run("mount", loop, point)
            run("losetup", "--detach", loop)
        else:
            run("mount", "-o", "loop", self.node, point)

    def serve(self):
        while True:
            try:
                request = os.read(self.fuse, 2 * MIB)
            except OSError:
                return
            _, code, unique = struct.unpack_from("<IIQ", request)
            error, answer = 0, b""
            if code == INIT:
                answer = struct.pack("<4I2HI", 7, 22, 0, self.flags, 16, 12, 128 << 10)
            elif code == GETATTR:
                answer = struct.pack("<QII2Q", 3600, 0, 0, 1, self.size)
                answer += struct.pack("<44x7I", 0o100600, 1, 0, 0, 0, 4096, 0)
            elif code == OPEN:  # With no cache.
                answer = struct.pack("<QII", 0, 1, 0)
            elif code in (READ, WRITE) and self.error:
                error = -self.error
            elif code in (READ, WRITE):
                self.answers.wait()
                _, offset, size = struct.unpack_from("<QQI", request, 40)
                if code == READ:
                    answer = os.pread(self.image, size, offset)
                else:
                    written = os.pwrite(self.image, request[80 : 80 + size], offset)
                    answer = struct.pack("<II", written, 0)
            elif code in (FORGET, INTERRUPT, BATCH_FORGET):
                continue
            elif code not in (RELEASE, FSYNC, FLUSH):
                error = -errno.ENOSYS
            reply = struct.pack("<IiQ", 16 + len(answer), error, unique) + answer
            if code == READ and self.stuck and self.stuck in answer:
                self.held.append(reply)
            else:
                os.write(self.fuse, reply)

    def let_go(self):
        self.stuck = None
        while self.held:
            os.write(self.fuse, self.held.pop(0))

    def remove(self):
        subprocess.run(["umount", self.point], check=False)
        subprocess.run(["umount", "--lazy", self.node], check=False)
