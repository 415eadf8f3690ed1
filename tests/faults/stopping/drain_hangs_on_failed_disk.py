#!/usr/bin/env python3
"""`drain --wait` "returns when the host's coflows are released and its records handed over". The packaged alert says of a failed write:
"Drain the host and check its disk."

Host 1 holds no coflow, and its disk dies (ext4 shuts down). The drain must then end, with success or with the cause. With --control the disk is sound.
Needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


with Cluster(6) as c:
    point = c.dir + "/disk"
    run("truncate", "--size", "64M", point + ".image")
    run("mkfs.ext4", "-q", point + ".image")
    run("mount", "--mkdir", "-o", "loop", point + ".image", point)
    try:
        c.boot(
            lambda host, text: (
                text.replace("host_timeout_ms = 60000", "host_timeout_ms = 4000")
                .replace("call_timeout_ms = 20000", "call_timeout_ms = 4000")
                .replace('"data"', '"%s/data"' % point if host == 1 else '"data"')
            )
        )
        time.sleep(1)
        if "--control" not in sys.argv:
            disk = os.open(point, os.O_RDONLY)
            fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(disk)
        assert (
            c.outcome(
                0,
                c.submit(
                    0, {"flows": [{"from": 0, "to": 2, "path": c.file("a", b"saved")}]}
                )[0],
                10,
            )
            == "complete"
        )
        time.sleep(4)
        health = c.call(1, "GET", "/healthz")[0]
        try:
            said = subprocess.run(
                [BINARY, "drain", "--wait", "--socket", c.home(1) + "/api.sock"],
                timeout=45,
                check=False,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            ).stdout.strip()
            ended = True
        except subprocess.TimeoutExpired as error:
            said, ended = error.stdout or "nothing", False
        host = c.call(1, "GET", "/v1/host")[1]
    finally:
        run("umount", "--lazy", point)
finish(
    ended,
    "/healthz gives %d; `drain --wait` %s and says: %s. The host has draining = %s, and %d coflows"
    % (
        health,
        "ends" if ended else "has not ended in 45 s",
        said,
        host["draining"],
        host["live_coflows"],
    ),
)
