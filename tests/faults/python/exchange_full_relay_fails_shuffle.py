#!/usr/bin/env python3
"""One write of a twice lost map on a full host fails the whole `Exchange`, where no other host is left to send it.

Steps: four hosts. The map is written on host 1, which restarts, and on host 2, which restarts. Another job then takes
host 1's room. The map is written there, which raises `NoSpaceError`, and then on host 2.
"""

from tagflow import Client, Exchange, Flow, MapsLostError, TagflowError, Trouble

from rig import MIB, Cluster, finish

PIECES = [bytes([p]) * 4 * MIB for p in range(4)]

with Cluster(4) as c:
    c.boot(
        lambda _, text: text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    )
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
    hog = Flow(1, 1, c.root + "/never", bytes=85 * MIB, late=True)
    at[0].submit(at[0].new_id(), [hog])
    for host in 1, 2:
        try:
            written = shuffle.via(at[host]).write(0, PIECES, timeout=60)
            said.append(shuffle.finish([written], timeout=60).state)
        except (TagflowError, TimeoutError) as error:
            said.append(type(error).__name__)
    ok = said == ["NoSpaceError", "complete"] and shuffle.read(1) == [PIECES[1]]
finish(ok, f"the writes give {said}")
