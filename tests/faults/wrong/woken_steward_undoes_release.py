#!/usr/bin/env python3
""" "A paused steward that wakes gives no stale answer", and "a release is never undone". Host 0 is paused while it is busy.
Its complete coflows are released at another host, and only then are asked about at host 0, which wakes. If the pause came after its
engine had read the clock, it takes those calls at the old time, trusts its last write, and answers `released: false`. With
--control the calls are made just after the wake."""

import http.client
import json
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

SECONDS, stale, rounds = 60, 0, 0


def keep_busy():
    while not done.is_set():
        c.call(0, "GET", busy + "/flows")


def connect():
    link = http.client.HTTPConnection("localhost")
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.connect(c.home(0) + "/api.sock")
    link.request("GET", "/healthz")
    link.getresponse().read()
    return link


with Cluster(6) as c, ThreadPoolExecutor(8) as pool:
    c.boot()
    done, path, daemon = threading.Event(), c.file("a", b"x"), c.daemons[0]
    busy = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}] * 20_000})[0]
    c.outcome(0, busy, 60)
    threads = [threading.Thread(target=keep_busy) for _ in range(2)]
    [thread.start() for thread in threads]
    end = time.time() + SECONDS
    while time.time() < end and not stale:
        urls = [
            c.submit(0, {"flows": [{"from": 1, "to": 2, "path": path}]})[0]
            for _ in range(4)
        ]
        links = [connect() for _ in urls]
        assert [c.outcome(0, url, 20) for url in urls] == ["complete"] * len(urls)
        daemon.send_signal(signal.SIGSTOP)
        assert all(pool.map(lambda url: c.call(3, "DELETE", url)[1]["released"], urls))
        if "--control" in sys.argv:
            daemon.send_signal(signal.SIGCONT)
            time.sleep(0.5)
        for link, url in zip(links, urls):
            link.request("GET", url)
        daemon.send_signal(signal.SIGCONT)
        stale += sum(
            json.load(link.getresponse()).get("released") is False for link in links
        )
        rounds += 1
        time.sleep(0.3)
    done.set()
    [thread.join() for thread in threads]
finish(
    not stale,
    "%d calls made after the release got `released: false`, in %d pauses"
    % (stale, rounds),
)
