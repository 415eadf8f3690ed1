#!/usr/bin/env python3
"""clients/python/README.md: a `write` on a draining host raises `DrainingError`, and the map goes elsewhere.

Steps: host 4 runs maps and receives no partition. It writes map 0, and an operator runs `tagflow drain --move` there.
25 s later the same process writes map 1 there, and writes it on host 0 if that is refused.
Expected: the shuffle completes.
With --control the drain is a plain one. With --receiver host 4 has a partition too. With --wait it is `drain --wait`.
"""

import subprocess
import sys
import time

from tagflow import Client, DrainingError, Exchange, TagflowError

from rig import BINARY, Cluster, finish

HOSTS = [0, 1, 4 if "--receiver" in sys.argv else 2]
FLAGS = (
    [] if "--control" in sys.argv else ["--wait" if "--wait" in sys.argv else "--move"]
)


def pieces(number):
    return [b"%d/%d " % (number, p) * 2000 for p in range(3)]


with Cluster(6) as c:
    c.boot()
    socket = c.home(4) + "/api.sock"
    with Exchange(2, 3, hosts=HOSTS, client=Client(c.home(0) + "/api.sock")) as shuffle:
        worker = shuffle.via(Client(socket))
        worker.write(0, pieces(0))
        time.sleep(1)
        drain = subprocess.Popen(
            [BINARY, "drain", *FLAGS, "--socket", socket], stdout=subprocess.DEVNULL
        )
        time.sleep(25)
        try:
            try:
                worker.write(1, pieces(1), timeout=20)
            except DrainingError:
                shuffle.write(1, pieces(1), timeout=20)
            shuffle.finish(timeout=20)
            got = all(
                shuffle.read(p, timeout=20) == [pieces(m)[p] for m in range(2)]
                for p in range(3)
            )
        except (TagflowError, TimeoutError) as error:
            got = f"{type(error).__name__}: {error}"
        drain.kill()
finish(got is True, f"the shuffle gives {got}")
