#!/usr/bin/env python3
# Expected to fail
"""A receiver that restarts or pauses at the first map has its partitions given to a host with no room, beside empty hosts.

Promise (B6, I37; clients/python/README.md): a pause costs time, and partitions go "to a host with room".
Steps: six hosts have 100 MiB each. Hosts 1, 2 and 3 are to get 60 MiB. Host 3 pauses while the map is written.
--control has no pause.
"""

import signal
import sys

from tagflow import Client, Exchange, TagflowError

from rig import MIB, Cluster, finish

with Cluster(6) as c:
    c.boot(
        lambda _, text: text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    )
    shuffle = Exchange(1, 3, hosts=[1, 2, 3], client=Client(c.home(0) + "/api.sock"))
    pieces = [bytes([p]) * (60 * MIB) for p in range(3)]
    if "--control" not in sys.argv:
        c.daemons[3].send_signal(signal.SIGSTOP)
    try:
        try:
            written = shuffle.write(0, pieces, timeout=40)
        finally:
            c.daemons[3].send_signal(signal.SIGCONT)
        shuffle.finish([written], timeout=40)
        at = [shuffle.via(Client(c.home(it) + "/api.sock")) for it in shuffle.hosts]
        got = all(at[p].read(p, timeout=20) == [pieces[p]] for p in range(3))
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}"
finish(got is True, f"the shuffle gives {got}")
