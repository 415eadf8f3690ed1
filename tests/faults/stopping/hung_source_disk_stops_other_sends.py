#!/usr/bin/env python3
""" "A source whose read hangs is set aside after 250 ms, and stops no other."

A sender's local ext4 disk stops answering while another program reads it, so its queue fills. A coflow then names fourteen
sources on it that are not in the page cache. The next coflow, from a sound disk of the same host, must complete. The host
timeout is 8 s. `--control` has the same hang with no reader. Needs root, FUSE and a loop device.
"""

import os
import subprocess
import sys
import time

from device import Device, run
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
