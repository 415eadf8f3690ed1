#!/usr/bin/env python3
# Expected to fail
"""As exchange_workers_copy_cannot_fill_parked_map, but the shuffle is older than `limits.retention_ms`, here 5 s.

Once later coflows have expired, the cluster refuses the ID by which a worker's earlier copy would find the map,
so no host can write it.
--control pickles the owner's object anew for each write.
"""

import pickle
import sys

from tagflow import Client, Exchange, MapsLostError, TagflowError, Trouble

from pool import limits, until
from rig import Cluster, finish, new_id

with Cluster(4) as c:
    c.boot(limits(retention_ms=5000))
    at = [Client(c.home(host) + "/api.sock") for host in range(4)]
    shuffle, said = Exchange(1, 4, client=at[0]), []
    sent = pickle.dumps(shuffle)
    # A keeper refuses old IDs once a later one has expired there.
    later = ["/v1/coflows/" + new_id() for _ in range(16)]
    for url in later:
        c.call(0, "DELETE", url)
    for url in later:
        assert until(lambda url=url: c.outcome(0, url, 0) == "expired", 60)
    for host in 1, 2, 3, 1, 0:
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
