#!/usr/bin/env python3
# Expected to fail
"""Lost state "costs only time while any keeper remembers, up or down". An admitted coflow must not be denied.

Trigger: six hosts are backed up, six more are added in two changes of the list, and coflows complete. Then the added hosts
are down, and the six are restored with their files of that time. Calls may wait, but `not_found` is wrong. With --control the
six restart with what they have."""

import collections
import contextlib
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


with Cluster(6) as c, ThreadPoolExecutor(40) as pool:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        )
    )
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
        assert all(
            c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in c.daemons
        )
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
