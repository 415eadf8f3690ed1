#!/usr/bin/env python3
"""One write of a twice lost map on a draining host fails the whole `Exchange`.

Promise (I37; clients/python/README.md): if `write` raises `DrainingError`, write the map on another host.
Steps: six hosts. The map is written on host 1, which restarts, and on host 2, which restarts. Host 1 is then drained.
The map is written there, which raises `DrainingError`, and then on host 5. --control leaves out the write on host 1.
"""

import subprocess
import sys

from tagflow import Client, Exchange, MapsLostError, TagflowError, Trouble

from rig import BINARY, Cluster, finish

PIECES = [b"%d" % p for p in range(6)]

with Cluster(6) as c:
    c.boot()
    at = [Client(c.home(host) + "/api.sock") for host in range(6)]
    shuffle, said = Exchange(1, 6, client=at[0]), []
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
            sys.exit("the map was not lost")
        except MapsLostError:
            c.start(host)
        c.await_founding()
        while len(at[0].hosts(available=True)) < 6:
            pass
    subprocess.run([BINARY, "drain", "--socket", c.home(1) + "/api.sock"], check=True)
    for host in [5] if "--control" in sys.argv else [1, 5, 4]:
        try:
            written = shuffle.via(at[host]).write(0, PIECES, timeout=60)
            said.append((host, shuffle.finish([written], timeout=60).state))
            break
        except (TagflowError, TimeoutError) as error:
            said.append((host, f"{type(error).__name__}: {error}"))
            # The next attempt's task takes some seconds, unless the shuffle ends first.
            at[0].status(shuffle.coflow, wait=3)
    ok = said[-1][1] == "complete" and shuffle.read(1, timeout=60) == [b"1"]
finish(ok, f"(written on, result): {said}")
