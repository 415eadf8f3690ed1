#!/usr/bin/env python3
"""With no fault, `tagflow read` commands fail although they are fewer than the host's limit of TCP connections.

Each now keeps a second connection for its `hold`. Past the limit every new connection closes the oldest, whose owner comes straight back.
To keep this light the daemons may open 1,024 files, which gives 128 connections, and 100 commands wait for a late flow for up to 75 s.
`--full` has the default 1,024 connections and 800 commands. `--control` runs 60 commands. READER may name another binary for the commands.
"""

import collections
import os
import resource
import socket
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

TOKEN, COUNT = (
    "t" * 16,
    60 if "--control" in sys.argv else 800 if "--full" in sys.argv else 100,
)
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nlisten = "127.0.0.1:%d"' % port)
        if host == 1
        else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN


with Cluster(4) as c:
    c.boot(
        configure,
        preexec_fn=None
        if "--full" in sys.argv
        else lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
    )
    url, status, body = c.submit(
        0,
        {"flows": [{"from": 0, "to": 1, "path": c.root + "/late", "late": True}]},
        token=TOKEN,
    )
    assert status == 200, body
    command = [
        os.environ.get("READER", BINARY),
        "read",
        url.split("/")[-1],
        "0",
        "--socket",
        "http://127.0.0.1:%d" % port,
        "--token",
        TOKEN,
    ]
    readers = []
    try:
        for number in range(COUNT):
            with open("%s/out-%d" % (c.dir, number), "wb") as out:
                readers.append(subprocess.Popen(command, stdout=out, stderr=out))
            time.sleep(0.005)
        end = time.time() + 75
        while time.time() < end and all(reader.poll() is None for reader in readers):
            time.sleep(1)
        os.rename(c.file("new", b"rows"), c.root + "/late")
        for reader in readers:
            reader.wait(90)
    finally:
        for reader in readers:
            reader.kill()
    got = collections.Counter(
        open("%s/out-%d" % (c.dir, number)).read()[:160] for number in range(COUNT)
    )
    ticks = open("/proc/%d/stat" % c.daemons[1].pid).read().split()[13:15]
right = got.pop("rows", 0)
finish(
    right == COUNT,
    "%d of %d commands got the flow, and the daemon used %d s of CPU. %s"
    % (right, COUNT, sum(map(int, ticks)) // 100, got.most_common(2)),
)
