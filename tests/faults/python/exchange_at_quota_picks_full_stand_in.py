#!/usr/bin/env python3
# Expected to fail
"""At its tenant's `max_coflows`, an Exchange gives a lost partition to a full host, though another receiver has room.

Promise (clients/python/README.md): it "gives its partitions to a host with room for as many average ones".
Steps: hosts 1 to 3 get 60 MiB each. Host 1 can store 100 MiB, and the others have no limit. Host 3 dies.
--control allows more coflows.
"""

import sys

from tagflow import Client, Exchange, TagflowError

from rig import MIB, Cluster, finish

MOST = 4 if "--control" in sys.argv else 2


def edit(host, text):
    if host == 1:
        text = text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    return text.replace(
        "\nhost_timeout_ms", f"\ntenant_coflows = {MOST}\nhost_timeout_ms"
    )


with Cluster(4) as c:
    c.boot(edit)
    owner = Client(c.home(0) + "/api.sock")
    other = Exchange(1, 4, client=owner)
    other.run(lambda _: [b"x"] * 4)
    shuffle = Exchange(1, 3, hosts=[1, 2, 3], client=owner)
    try:
        written = [shuffle.write(0, [bytes(60 * MIB)] * 3)]
        c.kill(3)
        owner.watch(shuffle.coflow, timeout=30)
        got = shuffle.finish(written, timeout=40).state
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}"
finish(got == "complete", f"the shuffle gives {got}")
