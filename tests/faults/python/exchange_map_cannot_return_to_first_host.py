#!/usr/bin/env python3
# Expected to fail
"""`write` discards a lost map's new attempt on a host that once had that map, and says that an earlier one stands.

Promise (clients/python/README.md): "If it raises `MapsLostError`, write those `maps` on another host and call it
again", and "The first attempt stands unless its host is silent".

Steps: the job's workers are on hosts 1 and 2. Host 1 is paused for a few seconds, so its map is written again on host 2.
Host 1 wakes. Later host 2 dies, and its maps are written on host 1, as `finish` asks. One host is down at a time.
Expected: the shuffle completes.
Came: `write` deletes the attempt and returns `host=None`, and `finish` asks for the map again, until the coflow fails
with `host_lost` (after 15 s here).

--control leaves out the pause.
"""

import signal
import sys
import time

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange, MapsLostError, TagflowError


def write(number, host):
    pieces = [b"%d %d" % (number, p) for p in range(2)]
    return shuffle.via(Client(c.home(host) + "/api.sock")).write(number, pieces)


def until(test):
    end = time.time() + 30
    while not test(status := owner.status(shuffle.coflow)):
        assert time.time() < end, status
        time.sleep(0.1)


def silent(status):
    return {it.host for it in status.troubles if it.kind == "silent"}


with Cluster(5) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 15000"
        )
    )
    owner = Client(c.home(0) + "/api.sock")
    shuffle = Exchange(2, 2, hosts=[1, 2], client=owner)
    written, rounds = {0: write(0, 1), 1: write(1, 2)}, 0
    until(lambda status: status.flows_saved == 4)
    if "--control" not in sys.argv:
        c.daemons[1].send_signal(signal.SIGSTOP)
        until(lambda status: silent(status) == {1})
        try:
            shuffle.finish(written.values(), timeout=30)
        except MapsLostError as lost:
            written |= {number: write(number, 2) for number in lost.maps}
        c.daemons[1].send_signal(signal.SIGCONT)
        until(lambda status: status.flows_saved == 4 and not silent(status))
        time.sleep(2)
    c.kill(2)
    until(lambda status: silent(status) == {2})
    try:
        while True:
            try:
                shuffle.finish(written.values(), timeout=60)
                break
            except MapsLostError as lost:
                written |= {number: write(number, 1) for number in lost.maps}
                rounds += 1
                time.sleep(0.2)
        got = shuffle.read(1) == [b"0 1", b"1 1"]
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}"
finish(got is True, f"after {rounds} rounds of lost maps, the shuffle gives {got}")
