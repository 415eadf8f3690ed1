#!/usr/bin/env python3
"""Lost state "costs only time while any keeper remembers, up or down". An admitted coflow must not be denied.

Trigger: six hosts are backed up, six more are added in two changes of the list, and coflows complete. Then the added hosts
are down, and the six are restored with their files of that time. Calls may wait, but `not_found` is wrong. With --control the
six restart with what they have."""

import collections
import contextlib
import re
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, bind_below_ephemeral, finish


def copy_unless_renamed(source, target):
    with contextlib.suppress(FileNotFoundError):
        shutil.copy2(source, target)


def shorten(host, text):
    for key, ms in ("call_timeout", 5000), ("host_timeout", 3000), ("retention", 30000):
        text, count = re.subn(rf"\b{key}_ms = \d+", f"{key}_ms = {ms}", text)
        assert count == 1
    return text


with Cluster(6) as c, ThreadPoolExecutor(40) as pool:
    c.boot(shorten)
    time.sleep(2)
    for host in range(6):
        shutil.copytree(
            c.home(host) + "/data",
            c.home(host) + "/backup",
            copy_function=copy_unless_renamed,
        )
    shutil.copy(c.dir + "/c/hosts.txt", c.dir + "/backup.txt")
    for added in (range(6, 9), range(9, 12)):
        with open(c.dir + "/addresses", "a") as out:
            for _ in added:
                with socket.socket(type=socket.SOCK_DGRAM) as probe:
                    bind_below_ephemeral(probe)
                    out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
        c.init()
        # A host refuses the second change until the first is over.
        for host in c.daemons:
            end = time.time() + 120
            while c.call(host, "POST", "/v1/host/reload")[0] != 204:
                assert time.time() < end
                time.sleep(1)
        for host in added:
            c.start(host)
        list(
            pool.map(
                lambda host: subprocess.run(
                    [
                        BINARY,
                        "reload",
                        "--wait",
                        "--socket",
                        c.home(host) + "/api.sock",
                    ],
                    check=True,
                    capture_output=True,
                ),
                list(c.daemons),
            )
        )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [c.submit(0, manifest)[0] for _ in range(30)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    for host in list(c.daemons):
        c.kill(host)
    if "--control" not in sys.argv:
        shutil.copy(c.dir + "/backup.txt", c.dir + "/c/hosts.txt")
        for host in range(6):
            shutil.rmtree(c.home(host) + "/data")
            shutil.move(c.home(host) + "/backup", c.home(host) + "/data")
    for host in range(6):
        c.start(host)
    time.sleep(3)
    answers = collections.Counter(pool.map(lambda url: c.outcome(0, url, 0), held))
finish(
    set(answers) <= {"complete", "unavailable"},
    "complete coflows, which hosts that are down remember, answer %s" % dict(answers),
)
