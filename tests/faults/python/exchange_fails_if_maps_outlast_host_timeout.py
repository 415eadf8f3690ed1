#!/usr/bin/env python3
"""clients/python/README.md: a host that is lost before the finish is worked round.

Steps: an engine with its own scheduler writes two of four maps. Host 3 has run one, receives a partition, and dies.
The third map is written after the host timeout, by a worker whose copy still names host 3, and the last one soon after.
Expected: `MapsLostError` names host 3's map, and the shuffle completes.
With --control no host dies.
"""

import pickle
import sys
import time

from tagflow import Client, Exchange, MapsLostError, TagflowError

from pool import limits
from rig import Cluster, finish

TIMEOUT = 30


def pieces(number):
    return [b"%d/%d " % (number, p) * 2000 for p in range(4)]


def write(number, host):
    return pickle.loads(sent).via(clients[host]).write(number, pieces(number))


def rest(written):
    written[2] = write(2, 2)
    time.sleep(2)
    written[0] = write(0, 0)
    for _ in range(3):
        try:
            return shuffle.finish(written.values(), timeout=60)
        except MapsLostError as lost:
            written |= {number: write(number, 1) for number in lost.maps}


with Cluster(6) as c:
    c.boot(limits(host_timeout_ms=TIMEOUT * 1000))
    clients = [Client(c.home(host) + "/api.sock") for host in range(6)]
    with Exchange(4, 4, hosts=[0, 1, 2, 3], client=clients[0]) as shuffle:
        sent = pickle.dumps(shuffle)
        first = {number: write(number, number) for number in (1, 3)}
        if "--control" not in sys.argv:
            c.kill(3)
        time.sleep(TIMEOUT + 10)
        try:
            rest(first)
            got = all(
                shuffle.read(p, timeout=20) == [pieces(m)[p] for m in range(4)]
                for p in range(4)
            )
        except (TagflowError, TimeoutError) as error:
            got = f"{type(error).__name__}: {error}"
finish(got is True, f"the shuffle gives {got}")
