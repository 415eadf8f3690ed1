#!/usr/bin/env python3
# Mechanism: the store's files
"""Readers on two hosts keep reading coflows that have two copies and no sources, while new ones are made. Round after
round, another host or a whole rack is destroyed, in half of the rounds during a move, and comes back empty. In a third it is
destroyed again while it is being refilled. Every read must be right, and none may stall for over 3 s.

Arguments: the rounds (3), and a seed (1)."""

import random
import shutil
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from holders import Stage, racked
from pool import until
from rig import finish

ROUNDS, SEED = (*map(int, sys.argv[1:]), *(3, 1)[len(sys.argv) - 1 :])
READERS, OTHERS, RACKS = (0, 3), [1, 2, 4, 5], ([1, 4], [2, 5])
faults, relapses = random.Random(SEED), random.Random(SEED)


def keep_reading(host):
    while not ended.is_set():
        stage, start = random.choice(stages), time.time()
        outcomes[stage.read_all(host)] += 1
        times.append(time.time() - start)


def is_settled():
    infos = [c.call(host, "GET", "/v1/host")[1] for host in c.daemons]
    lots = [lot for stage in stages for lot in stage.holders()]
    return all(it.get("handovers_left") == 0 for it in infos) and all(
        len(it) == 2 for it in lots
    )


def destroy_and_replace():
    rack = faults.choice(RACKS)
    victims = faults.choice([rack, rack[:1], rack[1:]])
    mover = faults.choice([None] * 4 + OTHERS)
    if mover:
        c.call(mover, "PUT", "/v1/host/drain?move=true")
    time.sleep(faults.random() / 10)
    for host in victims:
        c.kill(host)
    time.sleep(faults.choice([0, 0.5, 3]))
    for host in victims:
        shutil.rmtree(c.home(host) + "/data")
        c.start(host)
    if relapses.random() < 1 / 3:
        for host in victims:
            until(lambda h=host: c.segments("data", h), 1)
            time.sleep(relapses.random() / 20)
            c.kill(host)
            shutil.rmtree(c.home(host) + "/data")
            c.start(host)
    if mover:
        c.call(mover, "DELETE", "/v1/host/drain")
    # A steward hears of a restart within this time.
    time.sleep(3)
    assert until(is_settled, 60), [stage.at_risk() for stage in stages]


with racked(6, 3) as c, ThreadPoolExecutor() as pool:
    stages = [Stage(c, [at, 0, 3], [1, 2, 4, 5], 2) for at in (1, 2, 4, 5)]
    outcomes, times, ended = Counter(), [], threading.Event()
    readers = [pool.submit(keep_reading, host) for host in READERS * 2]
    try:
        for _ in range(ROUNDS):
            stages.append(Stage(c, [faults.choice(OTHERS), 0, 3], range(6), 2))
            oldest = stages.pop(0)
            destroy_and_replace()
            c.call(0, "DELETE", oldest.url)
    finally:
        ended.set()
    [it.result() for it in readers]
finish(
    set(outcomes) == {"ok"} and max(times) < 3,
    "%d rounds, reads %s, the longest in %.2f s" % (ROUNDS, dict(outcomes), max(times)),
)
