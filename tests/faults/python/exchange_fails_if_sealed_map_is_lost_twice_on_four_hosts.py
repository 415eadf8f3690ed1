#!/usr/bin/env python3
"""An `Exchange` fails once a map that was lost twice is parked on the only host that has not had it.

Promise (I37; clients/python/README.md): after `MapsLostError`, "write those `maps` on another host and call it again".
Steps: four hosts, with the owner on 0. The map is written on host 1, which restarts, then on host 2, which restarts,
and then on host 3. All four hosts are then up. --control leaves out the second restart.
"""

import sys

from tagflow import Client, Exchange, MapsLostError, TagflowError

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    at = [Client(c.home(host) + "/api.sock") for host in range(4)]
    shuffle, said = Exchange(1, 4, client=at[0]), []
    for host in 1, 2, 3, 3, 1, 0:
        written = shuffle.via(at[host]).write(0, [b"a", b"b", b"c", b"d"], timeout=20)
        if is_doomed := len(said) < (1 if "--control" in sys.argv else 2):
            c.kill(host)
            at[0].watch(shuffle.coflow, timeout=30)
        try:
            got = shuffle.finish([written], timeout=20).state
        except (TagflowError, TimeoutError) as error:
            got = type(error).__name__
            print(repr(error))
        said.append((host, written.host, got))
        if got != MapsLostError.__name__:
            break
        if is_doomed:
            c.start(host)
            c.await_founding()
            while len(at[0].hosts(available=True)) < 4:
                pass
    ok = got == "complete" and shuffle.read(1, timeout=20) == [b"b"]
finish(ok, f"(written on, sent by, finish): {said}")
