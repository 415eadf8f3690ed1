#!/usr/bin/env python3
""" "pausing ... a host may cost time, never a right answer", and a source that exists is not `source_missing`.

A source is on a FUSE file system that takes 0.3 s to open a file, and honours the kernel's interrupts with EINTR, as the
protocol asks and object-store mounts do. Its sender is paused for 0.1 s meanwhile. The coflow must complete. `--control`
leaves the pause out. Needs root and FUSE.
"""

import ctypes
import errno
import os
import signal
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
DATA, opening, waiting = os.urandom(100_000), threading.Event(), {}


def reply(unique, answer=b"", error=0):
    os.write(fuse, struct.pack("<IiQ", 16 + len(answer), -error, unique) + answer)


def end_opening(unique, error=0):
    if waiting.pop(unique, None):
        reply(unique, b"" if error else struct.pack("<QII", 0, 1, 0), error)


def serve():
    while True:
        try:
            request = os.read(fuse, 2 * MIB)
        except OSError:
            return
        _, code, unique = struct.unpack_from("<IIQ", request)
        if code == 26:  # INIT
            reply(unique, struct.pack("<IIIIHHI", 7, 22, 0, 32, 16, 12, 128 << 10))
        elif code == 3:  # GETATTR
            reply(
                unique,
                struct.pack(
                    "<QII6Q10I",
                    3600,
                    0,
                    0,
                    1,
                    len(DATA),
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0o100644,
                    1,
                    0,
                    0,
                    0,
                    4096,
                    0,
                ),
            )
        elif code == 14:  # OPEN
            waiting[unique] = True
            threading.Timer(0.3, end_opening, [unique]).start()
            opening.set()
        elif code == 36:  # INTERRUPT
            end_opening(struct.unpack_from("<Q", request, 40)[0], errno.EINTR)
        elif code == 15:  # READ
            _, offset, size = struct.unpack_from("<QQI", request, 40)
            reply(unique, DATA[offset : offset + size])
        elif code not in (2, 42):  # Those take no answer.
            reply(unique, error=0 if code in (18, 25) else errno.ENOSYS)


def pause():
    opening.wait()
    c.daemons[0].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    c.daemons[0].send_signal(signal.SIGCONT)


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster(4) as c:
    c.boot()
    path, fuse = c.file("source", b""), os.open("/dev/fuse", os.O_RDWR)
    assert (
        ctypes.CDLL(None).mount(
            b"slow",
            path.encode(),
            b"fuse",
            0,
            b"fd=%d,rootmode=100000,user_id=0,group_id=0" % fuse,
        )
        == 0
    )
    try:
        threading.Thread(target=serve, daemon=True).start()
        if "--control" not in sys.argv:
            threading.Thread(target=pause, daemon=True).start()
        url, _, body = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})
        if "code" not in body:
            body = c.call(2, "GET", url + "?wait_ms=20000")[1]
    finally:
        for host in list(c.daemons):
            c.kill(host)
        subprocess.run(["umount", "--lazy", path], check=False)
problem = body.get("failure") or body
finish(
    body.get("state") == "complete",
    "the coflow ended %s %s"
    % (problem.get("code") or body["state"], problem.get("message", "")),
)
