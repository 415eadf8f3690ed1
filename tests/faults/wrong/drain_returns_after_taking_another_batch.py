#!/usr/bin/env python3
"""A draining host takes another batch of an open coflow while it gives its votes away. drain --move --wait must not return while it has the only copy.

The command's calls pass a relay, which holds back its question about the votes until the batch has been added."""

import os
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from rig import MIB, finish

asks_for_votes, has_added = threading.Event(), threading.Event()


def relay(listener):
    peers = {}
    while True:
        end = select.select([listener, *peers], [], [])[0][0]
        if end is listener:
            near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
            far.connect(c.home(4) + "/api.sock")
            peers |= {near: far, far: near}
        elif passing := end.recv(1 << 16):
            if passing.startswith(b"GET /v1/membership"):
                asks_for_votes.set()
                has_added.wait()
            peers[end].sendall(passing)
        else:
            for it in end, peers[end]:
                peers.pop(it).close()


with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    for host in 3, 4:
        c.machine(host, c.token(), [0], False)
        c.start(host)
    c.settled()
    url, data = c.submit(0, {"open": True})[0], os.urandom(MIB) * 300
    flows = [
        {"from": 4, "to": 4, "path": c.file(n, it)}
        for n, it in (("a", b"x"), ("b", data))
    ]
    c.call(0, "PUT", url + "/batches/0", {"flows": flows[:1]})
    os.mkdir(c.home(5))
    listener = socket.create_server(c.home(5) + "/api.sock", family=socket.AF_UNIX)
    threading.Thread(target=relay, args=[listener], daemon=True).start()
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(c.command, 5, "drain", "--move", "--wait")
        assert asks_for_votes.wait(60)
        added = c.call(0, "PUT", url + "/batches/1", {"flows": flows[1:]})
        added = added[1].get("code", added[0])
        assert not drain.done()
        has_added.set()
    said, unmoved = drain.result(), c.info(4)["unmoved_coflows"]
    c.stop(4)
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 30)
    got = c.call(0, "GET", url + "/flows/1/0?anywhere=true")[1]
    got = "ok" if got == data else got["code"]
finish(
    said is not None and (added == "draining" or (added, got) == (200, "ok")),
    f"the batch gave {added}; {said!r} with {unmoved} unmoved; the verdict is {verdict}, and a read gives {got}",
)
