#!/usr/bin/env python3
"""clients/python/README.md: a host that is lost before the finish is worked round.

Steps: an engine with its own scheduler writes three of four maps. Host 3 has run one, and receives a partition.
Its machine reboots, and is back with an empty scratch disk: no store, and no map's files.
That takes 10 s, and up to 30 s more while the shuffle still waits for it.
The engine writes the last map, and calls `finish`.
Expected: `MapsLostError` names host 3's map, or the shuffle goes on in some other way.
With --control host 3 stays down. With --on-time it is back after just 10 s, and with --at-once after 1 s.
"""

import glob
import os
import re
import shutil
import sys
import time

from tagflow import Client, Exchange, MapsLostError, TagflowError

from pool import until
from rig import Cluster, finish


def pieces(number):
    return [b"%d/%d " % (number, p) * 2000 for p in range(4)]


def write(number, host):
    return shuffle.via(clients[host]).write(number, pieces(number))


def reboot():
    c.kill(3)
    name = re.search(r'(?m)^dir = "(.*)"', open(c.home(3) + "/tagflow.toml").read())[1]
    store = os.path.join(c.home(3), name)
    shutil.rmtree(store)
    os.mkdir(store)
    # The rig's hosts share a root, and these are the files of host 3.
    for path in glob.glob(c.root + "/tagflow.*/3-*"):
        os.unlink(path)
    time.sleep(1 if "--at-once" in sys.argv else 10)
    if not {"--at-once", "--on-time"} & set(sys.argv):
        until(lambda: not clients[0].status(shuffle.coflow).troubles, 30)
    if "--control" not in sys.argv:
        c.start(3)


def rest(written):
    written[0] = write(0, 0)
    for _ in range(3):
        try:
            return shuffle.finish(written.values(), timeout=40)
        except MapsLostError as lost:
            written |= {number: write(number, 1) for number in lost.maps}


with Cluster(6) as c:
    c.boot()
    clients = [Client(c.home(host) + "/api.sock") for host in range(6)]
    with Exchange(4, 4, hosts=[0, 1, 2, 3], client=clients[0]) as shuffle:
        first = {number: write(number, number) for number in (1, 2, 3)}
        time.sleep(1)
        reboot()
        try:
            rest(first)
            got = all(
                shuffle.read(p, timeout=20) == [pieces(m)[p] for m in range(4)]
                for p in range(4)
            )
        except (TagflowError, TimeoutError) as error:
            got = f"{type(error).__name__}: {error}"
finish(got is True, f"the shuffle gives {got}")
