#!/usr/bin/env python3
"""Hosts join, leave on notice and vanish beside a dead one, while stages run among those that stay. Every stage must
complete with its bytes, each new host must serve within 10 s, and the membership must settle with no manual step.

Arguments: the stable hosts (12), the seconds of churn (20), and the joins a minute (100)."""

import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import until
from rig import BINARY, Cluster, finish

STABLE, SECONDS, RATE = (*map(int, sys.argv[1:]), *(12, 20, 100)[len(sys.argv) - 1 :])
NAME = "churn-%s" % os.urandom(4).hex()


def lab(*words):
    line = [BINARY, "cluster", "--name", NAME, *map(str, words)]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    assert done.returncode == 0, (words, done.stderr)
    return done.stdout


class Lab(Cluster):
    def home(self, host):
        return "%s/host-%d" % (self.lab_dir, host)


def stage(sender, receiver):
    data = random.randbytes(random.choice([1, 1_000, 50_000]))
    url = "/v1/coflows/" + c.call(sender, "POST", "/v1/ids")[1]["id"]
    flows = [{"from": sender, "to": receiver, "path": c.file(url[-12:], data)}]
    body = c.call(sender, "PUT", url + "?wait_ms=20000", {"flows": flows})[1]
    outcome = c.check(receiver, url, data) if body.get("state") == "complete" else body
    return url, receiver, data, str(outcome)


def load():
    while not ended.is_set():
        stages.append(stage(*random.sample(staying, 2)))
        time.sleep(0.1)


def visit(turn):
    """One in ten is stable, and one in five vanishes."""
    time.sleep(max(0, began + turn * 60 / RATE - time.time()))
    start, flags = time.time(), ["--transient"] if turn % 10 else []
    host = int(lab("join", 1, *flags))
    outcome = stage(host, random.choice(staying))[3]
    took = time.time() - start
    time.sleep(5)
    lab("kill" if turn % 5 == 3 else "leave", host)
    return outcome, took


with Lab(0) as c, tempfile.TemporaryDirectory() as data:
    flags = "--hosts", STABLE, "--root", c.root, "--data-root", data, "--link-gbps", 1
    lab("start", *flags, "--set", "limits.evict_after_ms=10000")
    try:
        c.lab_dir = json.loads(lab("status", "--json"))["dir"]
        staying, stages, ended = (
            range(STABLE - max(1, STABLE // 50)),
            [],
            threading.Event(),
        )
        assert until(lambda: not c.call(0, "GET", "/v1/host")[1]["handovers_left"], 60)
        time.sleep(2)
        lab("kill", *range(len(staying), STABLE))
        with ThreadPoolExecutor(64) as pool:
            began, loads = time.time(), [pool.submit(load) for _ in range(2)]
            try:
                visits = list(pool.map(visit, range(SECONDS * RATE // 60)))
            finally:
                ended.set()
            [it.result() for it in loads]

        def is_settled():
            now = c.call(0, "GET", "/v1/membership")[1]
            active = [it["host"] for it in now["hosts"] if it["standing"] == "active"]
            return active == list(staying) and not now["groups_to_move"]

        settled = until(is_settled, 60)
        outcomes = Counter([it[3] for it in stages] + [it[0] for it in visits])
        outcomes.update(c.check(host, url, data) for url, host, data, _ in stages)
        times = sorted(took for _, took in visits)
    finally:
        lab("stop")
finish(
    set(outcomes) == {"ok"} and times[-1] < 10 and settled,
    "%d hosts had served %.1f s after their start at the median, and %.1f s at worst. Stages and reads: %s. Settled: %s"
    % (len(times), times[len(times) // 2], times[-1], dict(outcomes), settled),
)
