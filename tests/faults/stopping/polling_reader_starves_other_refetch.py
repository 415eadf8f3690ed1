#!/usr/bin/env python3
"""sources.md: a flow "whose source has changed only in what goes to other receivers" is fetched again and served.

A shuffle of one source completes. Both receivers lose their disks, and the source changes in host 1's small part only. Host 2's
part takes 4 s to send. A client on host 1 gets `data_lost`, and asks again each second. The read on host 2 must still end.
With --control the client on host 1 asks only once."""

import os
import shutil
import struct
import sys
import threading
import time

from rig import MIB, Cluster, finish

SMALL, LARGE, stop, polls = (
    os.urandom(1000),
    os.urandom(48 * MIB),
    threading.Event(),
    [],
)


def poll():
    while True:
        status, body = c.call(1, "GET", url + "/flows/0/0", timeout=20)
        polls.append(status if status == 200 else body["code"])
        if stop.wait(1) or "--control" in sys.argv:
            return


with Cluster(6) as c:
    c.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    time.sleep(1.5)
    source = {
        "host": 0,
        "path": c.file("data", SMALL + LARGE),
        "index": c.file("index", struct.pack(">3Q", 0, 1000, 1000 + len(LARGE))),
    }
    url, _, _ = c.submit(
        3,
        {"shuffles": [{"senders": [source], "receivers": [{"host": 1}, {"host": 2}]}]},
    )
    assert c.outcome(3, url, 30) == "complete"
    c.file("data", os.urandom(1000) + LARGE)
    for host in 1, 2:
        c.kill(host)
        shutil.rmtree(c.home(host) + "/data")
        c.start(host)
        time.sleep(1)
    poller = threading.Thread(target=poll)
    poller.start()
    began = time.time()
    status, data = c.call(2, "GET", url + "/flows/0/1", timeout=60)
    took, sent = (
        time.time() - began,
        c.call(0, "GET", "/v1/host")[1]["counters"]["bytes_sent"],
    )
    stop.set()
    poller.join()
finish(
    data == LARGE,
    "after %.0f s the read on host 2 has %s, and its part has been sent %.1f times; host 1 got %s %d times"
    % (
        took,
        "its bytes" if status == 200 else data["code"],
        sent / len(LARGE),
        set(polls),
        len(polls),
    ),
)
