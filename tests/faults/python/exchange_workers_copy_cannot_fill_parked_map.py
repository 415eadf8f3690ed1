#!/usr/bin/env python3
"""A map that was lost twice can never be written again by a worker that got its `Exchange` at the job's start.

Promise (I35, I37; clients/python/README.md): "Pickle it to send it to a worker", and after `MapsLostError`, "write those
`maps` on another host and call it again".
Steps: those of `exchange_fails_if_sealed_map_is_lost_twice_on_four_hosts`, but the workers' copy is pickled once, before
the first map. After two restarts all four hosts are up, and the map is written on each in turn.
--control pickles the owner's object anew for each write.
"""

import pickle
import sys

from tagflow import Client, Exchange, MapsLostError, TagflowError, Trouble

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    at = [Client(c.home(host) + "/api.sock") for host in range(4)]
    shuffle, said = Exchange(1, 4, client=at[0]), []
    sent = pickle.dumps(shuffle)
    for host in 1, 2, 3, 1, 2, 0:
        worker = pickle.loads(
            pickle.dumps(shuffle) if "--control" in sys.argv else sent
        )
        written = worker.via(at[host]).write(0, [b"a", b"b", b"c", b"d"], timeout=60)
        if is_doomed := len(said) < 2:
            c.kill(host)
            while (
                Trouble(host, "silent")
                not in at[0].watch(shuffle.coflow, timeout=30).troubles
            ):
                pass
        try:
            got = shuffle.finish([written], timeout=60).state
        except (TagflowError, TimeoutError) as error:
            got = type(error).__name__
        said.append((host, written.host, got))
        if got != MapsLostError.__name__:
            break
        if is_doomed:
            c.start(host)
            c.await_founding()
            while len(at[0].hosts(available=True)) < 4:
                pass
    ok = got == "complete" and shuffle.read(1, timeout=60) == [b"b"]
finish(ok, f"(written on, sent by, finish): {said}")
