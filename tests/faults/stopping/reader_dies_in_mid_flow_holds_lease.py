#!/usr/bin/env python3
"""A TCP reader whose machine dies in the middle of a flow holds its lease for a quarter of an hour.

CHANGELOG.md, 0.4.0: "A TCP reader whose machine dies holds it for a minute." The reader takes a saved flow at a steady
rate. Its link goes down, and then its process dies. The lease is 3 s. It must lapse within 100 s, and free the quota.
`--control` kills the reader with its link up. Needs root.
"""

import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish, new_id

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
TOKEN = "t" * 16
READER = """import socket, sys, time
input()
link = socket.create_connection(("10.9.0.1", 7401))
link.sendall(("GET %s/flows/0/0 HTTP/1.1\\r\\nHost: h\\r\\nAuthorization: Bearer %s\\r\\n\\r\\n" % tuple(sys.argv[1:])).encode())
while link.recv(32768):
    time.sleep(0.02)"""


def run(command):
    subprocess.run(command.split(), check=True)


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nplain = true\nlisten = "0.0.0.0:7401"')
        if host == 1
        else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\nmax_bytes = %d\n' % (
        TOKEN,
        100 * MIB,
    )


def manifest():
    return {
        "lease_ms": 3000,
        "flows": [
            {
                "from": 0,
                "to": 1,
                "path": c.root + "/big",
                "bytes": 60 * MIB,
            }
        ],
    }


run("ip link set lo up")
with Cluster(4) as c:
    c.boot(configure)
    c.file("big", bytes(60 * MIB))
    url = "/v1/coflows/" + new_id()
    reader = subprocess.Popen(
        ["unshare", "--net", sys.executable, "-c", READER, url, TOKEN],
        stdin=subprocess.PIPE,
    )
    try:
        time.sleep(0.5)
        inside = "nsenter -t %d -n " % reader.pid
        run("ip link add near type veth peer name far netns %d" % reader.pid)
        for prefix, name, address in (("", "near", 1), (inside, "far", 2)):
            run(prefix + "ip addr add 10.9.0.%d/24 dev %s" % (address, name))
            run(prefix + "ip link set %s up" % name)
        status, body = c.call(2, "PUT", url, manifest(), token=TOKEN)
        assert status < 300, body
        reader.stdin.write(b"\n")
        reader.stdin.flush()
        time.sleep(5)
        assert reader.poll() is None and c.call(1, "GET", "/v1/coflows")[1]
        if "--control" not in sys.argv:
            run(inside + "ip link set far down")
    finally:
        reader.kill()
        reader.wait()
    start = time.time()
    # An operator's list renews no lease.
    while (held := c.call(1, "GET", "/v1/coflows")[1]) and time.time() < start + int(
        os.environ.get("LIMIT", "100")
    ):
        time.sleep(1)
    took, (_, status, body) = time.time() - start, c.submit(2, manifest(), token=TOKEN)
finish(
    not held,
    "%.0f s after its owner died the coflow is %s, and the next gets %s"
    % (took, "still held" if held else "released", body.get("code", status)),
)
