#!/usr/bin/env python3
# Takes minutes
"""clients/python/README.md: a host that is lost before the finish has "up to about 1,000 maps written again".

Steps: a shuffle has 4,000 tiny maps, and host 3 has run 400 of them when it is killed. The executor has a slot for
each of those, as a large cluster would.
Expected: the shuffle finishes with every piece. No task ever raises.
With --control no host is killed. The clients' patience is 8 s, to save time. With --patient it is the default,
and 600 maps are lost.
"""

import concurrent.futures
import sys
import threading
import time

from tagflow import Client, Exchange

from rig import Cluster, finish

MAPS, PARTITIONS = 4000, 8
LOST, PATIENCE = (600, 30) if "--patient" in sys.argv else (400, 8)


def task(number):
    return [b"%d/%d" % (number, p) for p in range(PARTITIONS)]


class Workers(concurrent.futures.ThreadPoolExecutor):
    """Gives each call to a live host. The last map waits for the others, and then host 3 is killed."""

    def __init__(self, cluster):
        super().__init__(LOST + 1)
        self.cluster, self.first, self.killed = cluster, [], None
        self.clients = [
            Client(cluster.home(it) + "/api.sock", patience=PATIENCE) for it in range(4)
        ]
        self.slots = threading.Semaphore(24)

    def submit(self, call, shuffle, task, number, *rest):
        def on(host):
            return call(shuffle.via(self.clients[host]), task, number, *rest)

        def first():
            with self.slots:
                return on(3 if number < LOST else number % 3)

        def last():
            concurrent.futures.wait(self.first[:-1])
            if "--control" not in sys.argv:
                self.cluster.kill(3)
            self.killed = time.time()
            return on(0)

        if len(self.first) == MAPS:
            return super().submit(on, number % 3)
        self.first.append(super().submit(last if number == MAPS - 1 else first))
        return self.first[-1]


with Cluster(4) as c:
    c.boot()
    workers, start = Workers(c), time.time()
    with Exchange(MAPS, PARTITIONS, client=workers.clients[0]) as shuffle:
        try:
            shuffle.run(task, workers, timeout=280)
            good = all(
                shuffle.read(p, timeout=60) == [task(m)[p] for m in range(MAPS)]
                for p in range(PARTITIONS)
            )
            result = "every piece is right" if good else "wrong bytes"
        except Exception as error:
            good, result = False, repr(error)
        after = time.time() - workers.killed
    workers.shutdown(cancel_futures=True)
before = workers.killed - start
finish(good, f"the maps took {before:.0f} s, and {after:.0f} s later: {result}")
