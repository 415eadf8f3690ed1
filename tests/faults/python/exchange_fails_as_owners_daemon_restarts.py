#!/usr/bin/env python3
"""A restart of the owner's daemon fails a sound `Exchange` with `source_changed`, though it uses `await_senders`.

Promise (docs/guarantees.md): killing or restarting a host costs time. CHANGELOG.md and docs/sources.md limit this
refusal to a sender that was down or paused, and say of sound files: "to be sure of those, submit with
`await_senders`", as every `Exchange` does.
Steps: eight threads write maps through host 1, on ext4. Host 0, which opened the shuffle, is killed and started again.
Meanwhile one more map and one other shuffle begin on host 1. No file is touched once written, and host 1 is never away.
Expected: the shuffle goes on.
Came: "is behind a link, directory or mount that has changed since its call ... submit it with `await_senders`".

--control restarts nothing. --term stops the daemon in order.
"""

import glob
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tagflow import Client, Exchange

from rig import Cluster, finish

PIECES = [b"a", b"b"]


def until(test):
    end = time.time() + 30
    while not test():
        assert time.time() < end, "the script's own wait has run out"
        time.sleep(0.01)


def one_round():
    numbers, written, is_over = itertools.count(1), [], threading.Event()

    def write_maps():
        while not is_over.is_set():
            written.append(shuffle.via(writer).write(next(numbers), PIECES))

    shuffle, other = (
        Exchange(100_000, 2, hosts=[1, 2], client=owner) for _ in range(2)
    )
    with shuffle, other, ThreadPoolExecutor(10) as pool:
        tasks = [pool.submit(write_maps) for _ in range(8)]
        until(lambda: len(written) > 30)
        if "--control" not in sys.argv:
            (c.stop if "--term" in sys.argv else c.kill)(0)
        is_over.set()
        # A change within 25 ms of a call does not count.
        time.sleep(0.05)
        for each in shuffle, other:
            tasks.append(pool.submit(each.via(writer).write, 0, PIECES))
            until(lambda: glob.glob(f"{c.root}/tagflow.{each.coflow}.*/0-*.index"))
        if 0 not in c.daemons:
            c.start(0)
        errors = [error for task in tasks if (error := task.exception())]
        return errors[0] if errors else owner.seal(shuffle.coflow, wait=30).failure


with Cluster(3) as c:
    c.boot()
    owner, writer = (Client(c.home(host) + "/api.sock") for host in (0, 1))
    for rounds in range(1, 21):
        if error := one_round():
            break
finish(not error, f"round {rounds} gives {error or 'no failure'}")
