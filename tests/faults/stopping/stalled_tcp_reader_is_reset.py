#!/usr/bin/env python3
"""limits.md: "A reader may stall for as long as it likes."

Three TCP clients ask for a flow of 100 kB, which fits in the daemon's socket but not in theirs, and then read nothing. One has sent `Connection: close`,
one shuts down its own direction once the answer is written, and the last one's connection counts as idle after 30 s. All must get the whole flow in the end. The kernel gives up a closed socket after about four minutes,
or in seconds if it has `tcp_rto_max_ms` to set. With `--control` they do not stall. Needs root.
"""

import http.client
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
TOKEN, DATA, SETTINGS = "t" * 16, os.urandom(100_000), Path("/proc/sys/net/ipv4")


def configure(host, text):
    text = text.replace("[api]", '[api]\nlisten = "127.0.0.1:%d"' % (7400 + host))
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN


def ask(connection):
    link = http.client.HTTPConnection("localhost")
    link.sock = socket.socket()
    link.sock.settimeout(60)
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
    link.sock.connect(("127.0.0.1", 7401))
    headers = {"Authorization": "Bearer " + TOKEN, "Connection": connection}
    link.request("GET", url + "/flows/0/0", headers=headers)
    return link


def wait_until_written(sock):
    """Until then, the daemon takes the end of a request for the end of its client."""
    port = ":%04X" % sock.getsockname()[1]
    for _ in range(600):
        rows = [row.split() for row in open("/proc/net/tcp")]
        unsent = sum(int(row[4][:8], 16) for row in rows if row[2].endswith(port))
        if unsent + len(sock.recv(2 * len(DATA), socket.MSG_PEEK)) > len(DATA):
            return time.sleep(1)
        time.sleep(0.1)
    raise TimeoutError("the answer does not fit in the sockets")


def take(link):
    try:
        return "the flow" if link.getresponse().read() == DATA else "other bytes"
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
stall = 300
if (SETTINGS / "tcp_rto_max_ms").exists():
    (SETTINGS / "tcp_rto_max_ms").write_text("1000")
    (SETTINGS / "tcp_orphan_retries").write_text("3")
    stall = 36
with Cluster(3) as c:
    c.boot(configure)
    flows = [{"from": 0, "to": 1, "path": c.file("a", DATA)}]
    url = c.submit(2, {"flows": flows}, token=TOKEN)[0]
    assert c.outcome(1, url, 60, token=TOKEN) == "complete"
    links = {connection: ask(connection) for connection in ("close", "keep-alive")}
    links["half-closed"] = ask("keep-alive")
    wait_until_written(links["half-closed"].sock)
    links["half-closed"].sock.shutdown(socket.SHUT_WR)
    time.sleep(0 if "--control" in sys.argv else stall)
    got = {connection: take(link) for connection, link in links.items()}
finish(set(got.values()) == {"the flow"}, f"the readers got {got}")
