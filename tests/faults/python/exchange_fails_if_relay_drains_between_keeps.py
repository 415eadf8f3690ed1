#!/usr/bin/env python3
# Expected to fail
"""A host starts to drain as it writes a twice lost map that no other host is left to send. The shuffle should go on.

Steps: four hosts. The map is written on host 1, which restarts, and on host 2, which restarts. It is written on host 1,
which starts to drain once it has taken the files for the first time, and then on host 2.
"""

from tagflow import Client, Exchange, MapsLostError, TagflowError, Trouble

from rig import Cluster, finish

PIECES = [b"a", b"b", b"c", b"d"]
keep_files = Client.keep_files


def keep_and_drain(*args, **options):
    paths = keep_files(*args, **options)
    assert c.call(1, "PUT", "/v1/host/drain")[0] < 300
    return paths


with Cluster(4) as c:
    c.boot()
    at = [Client(c.home(host) + "/api.sock") for host in range(4)]
    shuffle, said = Exchange(1, 4, client=at[0]), []
    for host in 1, 2:
        written = shuffle.via(at[host]).write(0, PIECES, timeout=60)
        c.kill(host)
        while (
            Trouble(host, "silent")
            not in at[0].watch(shuffle.coflow, timeout=30).troubles
        ):
            pass
        try:
            shuffle.finish([written], timeout=60)
            raise AssertionError("the map was not lost")
        except MapsLostError:
            c.start(host)
        c.await_founding()
        while len(at[0].hosts(available=True)) < 4:
            pass
    Client.keep_files = keep_and_drain
    for host in 1, 2:
        try:
            written = shuffle.via(at[host]).write(0, PIECES, timeout=60)
            said.append(shuffle.finish([written], timeout=60).state)
        except (TagflowError, TimeoutError) as error:
            said.append(type(error).__name__)
            at[0].status(shuffle.coflow, wait=3)
finish(said[-1] == "complete", f"the writes give {said}")
