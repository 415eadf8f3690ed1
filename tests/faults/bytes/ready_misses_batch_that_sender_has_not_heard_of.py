#!/usr/bin/env python3
"""`ready` answers 204 for a late source that its sender has yet to hear of, so a later rewrite is delivered.

Promise (api.md): `ready` "answers 204 once the keepers have their sums". sources.md: "Leave it alone until a `ready` that
began after its rename has answered 204", and "A coflow then completes only with the bytes that its files had during their call".

Steps: host 3 has a part in an open coflow. It is cut off for a moment, and a batch with a late source on it gets 200. The file is
renamed into place, `ready` on host 3 answers 204, and the producer reuses the name. The cut heals.
With --reroute the late source comes by a reroute to host 3. With --pause host 3 is paused and not cut, for up to ten tries.

Expected: the first bytes, or `source_changed`.

With --control there is no cut.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from rig import Cluster, finish

PAUSES = "--pause" in sys.argv


def nft(rules):
    subprocess.run(["nft", rules], check=True)


def attempt(c, name):
    port = open(c.dir + "/addresses").read().split()[3].split(":")[1]
    url = c.submit(0, {"open": True})[0]
    first = {"from": 3, "to": 4, "path": c.file(name + ".first", b"first")}
    assert c.call(0, "PUT", url + "/batches/1", {"flows": [first]})[0] == 200
    path = c.file(name + ".tmp", data := os.urandom(100_000))[:-4]
    flow = {"from": 3, "to": 4, "path": path, "late": True}
    target, body = "/batches/0", {"flows": [flow]}
    if "--reroute" in sys.argv:
        assert c.call(0, "PUT", url + target, {"flows": [flow | {"from": 5}]})[0] == 200
        target, body = "/reroutes/0", {"senders": [{"from": 5, "to": 3}]}
    cuts = not PAUSES and "--control" not in sys.argv
    if cuts:
        nft(
            "add table ip cut; add chain ip cut c { type filter hook input priority 0; }"
        )
        nft(f"add rule ip cut c udp dport {port} drop")
    if PAUSES:
        c.daemons[3].send_signal(signal.SIGSTOP)
    status, answer = c.call(0, "PUT", url + target, body)
    assert status == 200, answer
    os.rename(path + ".tmp", path)
    if PAUSES:
        threading.Timer(0.3, c.daemons[3].send_signal, [signal.SIGCONT]).start()
    status = c.call(3, "POST", url + "/ready", timeout=5)[0]
    if cuts and status != 204:
        nft("flush table ip cut")
    while status != 204:
        status = c.call(3, "POST", url + "/ready")[0]
    os.rename(c.file("next", os.urandom(100_000)), path)
    if cuts:
        nft("delete table ip cut")
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 30)
    return c.check(4, url, data) if verdict == "complete" else verdict


with Cluster(6) as c:
    c.boot()
    time.sleep(1.5)
    ends = []
    while len(ends) < (10 if PAUSES else 1) and "wrong bytes" not in ends:
        ends.append(attempt(c, f"part{len(ends)}"))
finish(set(ends) <= {"ok", "source_changed"}, f"after a 204 and a rewrite: {ends}")
