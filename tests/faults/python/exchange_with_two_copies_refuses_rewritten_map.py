#!/usr/bin/env python3
"""With `copies=2`, an `Exchange` fails with `source_changed` when a lost map is written again with other rows.

Promise (clients/python/README.md): "A map may be written twice, even with other rows", and `run` works round lost
hosts. docs/lost-hosts.md: a saved flow that nobody has read "is replaced" by the stand-in's.
Steps: 30 small shuffles run at a time on six hosts. One daemon after another, never the owner's, is paused for 4 s.
Each attempt at a map has other bytes. No file is touched once written, and nothing is read.
Expected: no stand-in is blamed. Other failures do not count here.
Came: "the source of flow N in batch M changed on host H after it was opened", where H is the stand-in.

--control has one copy. It is a race, so this gives up after 20 s.
"""

import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

HOSTS, COPIES = 6, 1 if "--control" in sys.argv else 2
paused, errors, done = None, [], []


class Workers(ThreadPoolExecutor):
    def submit(self, work, shuffle, *rest):
        def placed():
            host = random.choice([it for it in range(1, HOSTS) if it != paused])
            return work(shuffle.via(clients[host]), *rest)

        return super().submit(placed)


def task(_):
    time.sleep(random.random())
    return [os.urandom(random.choice([16, 26, 1000, 50_000])) for _ in range(HOSTS)]


def goes_on():
    return not errors and time.time() < end


def jobs():
    while goes_on():
        try:
            with (
                Exchange(10, HOSTS, client=clients[0], copies=COPIES) as shuffle,
                Workers(3) as pool,
            ):
                done.append(shuffle.run(task, pool, timeout=30))
        except (TagflowError, TimeoutError) as error:
            if "after it was opened" in str(error):
                errors.append(f"{type(error).__name__}: {error}")


with Cluster(HOSTS) as c:
    c.boot()
    clients, end = (
        [Client(c.home(host) + "/api.sock") for host in range(HOSTS)],
        time.time() + 20,
    )
    threads = [threading.Thread(target=jobs) for _ in range(30)]
    for thread in threads:
        thread.start()
    while goes_on():
        time.sleep(random.uniform(0.3, 2))
        paused = random.randrange(1, HOSTS)
        c.daemons[paused].send_signal(signal.SIGSTOP)
        time.sleep(4)
        c.daemons[paused].send_signal(signal.SIGCONT)
        paused = None
    for thread in threads:
        thread.join()
finish(
    not errors, f"{len(done)} shuffles completed, and {len(errors)} failed {errors[:2]}"
)
