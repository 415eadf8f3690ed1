#!/usr/bin/env python3
"""A large manifest "holds up no other coflow's bytes", and a lost flow is fetched again. An open coflow has a batch for each of 10,000 map tasks. One
reroute moves one reducer, which takes a move for each batch. Once the coflow is complete, a receiver comes back with an empty disk, and its flows are read.
Meanwhile small coflows run on each host. The read must end in 60 s, and no small coflow may take 5 s.
With `--late` there is no fault: the sources are late, and the coflow just waits for 100 s. `--control` has no reroute. Every setting is the default."""

import os
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

BATCHES, HOSTS, LATE = 10_000, 7, "--late" in sys.argv


def cpu(host):
    return (
        sum(map(int, open("/proc/%d/stat" % c.daemons[host].pid).read().split()[13:15]))
        // 100
    )


def add(number):
    sender = {"host": 1 + number % 2, "path": path + ".late" * LATE, "late": LATE}
    shuffle = {
        "senders": [sender],
        "receivers": [{"host": 3}, {"host": 4}, {"host": 4}],
    }
    answer = c.call(0, "PUT", "%s/batches/%d" % (url, number), {"shuffles": [shuffle]})
    assert answer[0] == 200, answer


def bystander(host):
    while not over.wait(0.5):
        began = time.time()
        small, _, _ = c.submit(host, {"flows": [{"from": host, "to": 6, "path": path}]})
        outcome = c.outcome(host, small, 30)
        slowest.append((time.time() - began, host, outcome))


with Cluster(HOSTS) as c:
    c.boot()
    path, url = c.file("a", os.urandom(100)), c.submit(0, {"open": True})[0]
    list(ThreadPoolExecutor(32).map(add, range(BATCHES)))
    if "--control" not in sys.argv:
        moves = [{"from": 4, "to": 5, "batch": n, "flow": 2} for n in range(BATCHES)]
        answer = c.call(0, "PUT", url + "/reroutes/0", {"receivers": moves})
        assert answer[0] == 200, answer
    if not LATE:
        assert c.call(0, "POST", url + "/seal?wait_ms=50000")[1]["state"] == "complete"
        c.kill(3)
        shutil.rmtree(c.home(3) + "/data")
        c.start(3)
    over, slowest, before = threading.Event(), [], [cpu(host) for host in range(HOSTS)]
    threads = [threading.Thread(target=bystander, args=(host,)) for host in range(6)]
    for thread in threads:
        thread.start()
    began, served = time.time(), True
    if LATE:
        time.sleep(100)
    else:
        flows = [{"batch": number, "index": 0} for number in range(BATCHES)]
        status, body = c.call(3, "POST", url + "/read", {"flows": flows})
        served = status == 200 and len(body) == 116 * BATCHES
    took, used = (
        time.time() - began,
        [cpu(host) - before[host] for host in range(HOSTS)],
    )
    over.set()
    for thread in threads:
        thread.join()
finish(
    served and max(slowest)[0] < 5,
    "in %.0f s%s the daemons used %s s of CPU; the slowest small coflow took %.1f s, at host %d, and gave %s"
    % (
        took,
        "" if LATE else " the read %s, and" % ("ended" if served else "did not end"),
        used,
        *max(slowest),
    ),
)
