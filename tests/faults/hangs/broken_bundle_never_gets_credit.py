#!/usr/bin/env python3
"""Every admitted coflow makes progress within a bounded wait (docs/guarantees.md, P4), also after a pause and a restart.

Host 0 admits many shuffles of small flows with no declared size, from itself to host 2, which is paused for a few seconds. Host 0
restarts meanwhile. Once host 2 goes on, all should complete. In some rounds a few stay `running` with no flow saved, on an idle cluster,
for longer than the host timeout. With `--control`, host 0 does not restart. With `--declared`, the sizes are declared.
It is a race that shows in only a few rounds, so four clusters run side by side.
"""

import functools
import multiprocessing
import operator
import os
import signal
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from rig import PORTS, Cluster, finish

CLUSTERS, COFLOWS, FLOWS, SIZE = 4, 300, 12, 1_000


def attempt(number):
    """How many rounds one cluster has run, and the statuses of the coflows that its last has left unfinished."""

    def ask(host, *call):
        for _ in range(300):
            status, body = c.call(host, *call, timeout=90)
            if status not in (0, 429, 503):
                break
            time.sleep(0.1)
        return body

    def unfinished(urls, seconds):
        end = time.time() + seconds
        wait = lambda url: ask(
            3, "GET", "%s?wait_ms=%d" % (url, max(0, 1_000 * (end - time.time())))
        )
        return {
            url: it
            for url, it in zip(urls, pool.map(wait, urls))
            if it.get("state") != "complete"
        }

    PORTS[:] = PORTS[number::CLUSTERS]
    with Cluster(6) as c, ThreadPoolExecutor(100) as pool:
        c.boot()
        c.save(0, 1, 10)
        sender, receiver = (
            {"host": 0, "path": c.file("source", os.urandom(SIZE))},
            {"host": 2},
        )
        if "--declared" in sys.argv:
            sender["bytes"], receiver["bytes"] = FLOWS * SIZE, SIZE
        manifest = {
            "shuffles": [{"senders": [sender], "receivers": [receiver] * FLOWS}]
        }
        stuck, rounds, end = {}, 0, time.time() + 70
        while not stuck and time.time() < end:
            rounds += 1
            urls = [
                "/v1/coflows/" + ask(3, "POST", "/v1/ids")["id"] for _ in range(COFLOWS)
            ]
            c.daemons[2].send_signal(signal.SIGSTOP)
            assert all(
                "state" in it
                for it in pool.map(lambda url: ask(0, "PUT", url, manifest), urls)
            )
            time.sleep(0.3)
            if "--control" not in sys.argv:
                c.stop(0)
                c.start(0)
            time.sleep(2)
            c.daemons[2].send_signal(signal.SIGCONT)
            stuck = unfinished(unfinished(urls, 35), 35)
            list(pool.map(lambda url: ask(3, "DELETE", url), urls))
    return rounds, list(stuck.values())


with ProcessPoolExecutor(CLUSTERS, multiprocessing.get_context("fork")) as clusters:
    counts, statuses = zip(*clusters.map(attempt, range(CLUSTERS)))
left = functools.reduce(operator.iadd, statuses, [])
finish(
    not left,
    "in %d rounds, %d coflows are not complete after 70 s: %s"
    % (sum(counts), len(left), left[:1]),
)
