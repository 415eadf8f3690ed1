#!/usr/bin/env python3
"""With copies=2, two hosts that are lost a second apart fail an Exchange with a false `source_changed`.

Promise (I36, I37): a map may be written twice, even with other rows, and a host lost before the finish is worked round.
Steps: `run` has workers on hosts 1 to 3 of five, and maps whose bytes differ at each attempt. Host 4's daemon is killed,
and a second later host 3's. Both start again within 5 s. Nothing is read. It is a race, so there are up to 8 shuffles.
Expected: each completes, as with copies=1. Came: "the source of flow N in batch M changed on host 1", which is healthy.

--control has one copy, with the same faults. --same has two, and maps that repeat their bytes.
"""

import concurrent.futures
import multiprocessing
import os
import random
import sys
import threading
import time

import tagflow

from rig import Cluster, finish


def place(sockets):
    os.environ["TAGFLOW_SOCKET"] = sockets.get()


def task(number):
    time.sleep(0.15)
    dice = random.Random(number if "--same" in sys.argv else None)
    return [dice.randbytes(dice.randrange(1, 20_000)) for _ in range(8)]


def restart(host, at, seconds):
    time.sleep(at)
    c.kill(host)
    time.sleep(seconds)
    c.start(host)


if __name__ == "__main__":
    with Cluster(5) as c:
        c.boot()
        context = multiprocessing.get_context("spawn")
        sockets = context.Queue()
        for host in 1, 2, 3:
            sockets.put(c.home(host) + "/api.sock")
        owner, failure = tagflow.Client(c.home(0) + "/api.sock"), None
        with concurrent.futures.ProcessPoolExecutor(
            3, context, place, (sockets,)
        ) as pool:
            list(pool.map(task, range(30)))
            for count in range(1, 9):
                faults = [
                    threading.Thread(target=restart, args=it)
                    for it in [(4, 1.2, 5), (3, 2.2, 4)]
                ]
                with tagflow.Exchange(
                    45, 8, client=owner, copies=1 if "--control" in sys.argv else 2
                ) as shuffle:
                    for fault in faults:
                        fault.start()
                    try:
                        shuffle.run(task, pool, timeout=60)
                    except (
                        tagflow.CoflowFailedError,
                        tagflow.SourceChangedError,
                    ) as error:
                        failure = error
                    for fault in faults:
                        fault.join()
                if failure:
                    break
                time.sleep(1.5)
    finish(not failure, f"shuffle {count}: {failure or 'all have completed'}")
