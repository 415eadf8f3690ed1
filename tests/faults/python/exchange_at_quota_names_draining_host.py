#!/usr/bin/env python3
"""At its tenant's `max_coflows`, an Exchange can submit no trial. It must still go round a host that drains.

Promise (clients/python/README.md): maps give a draining host's partitions to the other hosts, and a `write`
on that host raises `DrainingError`, so that the map can be written on another.
"""

from tagflow import Client, DrainingError, Exchange, TagflowError

from pool import until
from rig import Cluster, finish


def edit(_, text):
    return text.replace("\nhost_timeout_ms", "\ntenant_coflows = 2\nhost_timeout_ms")


def is_refused(shuffle):
    try:
        shuffle.write(0, PIECES)
    except DrainingError:
        return True
    return False


PIECES = [b"a", b"b", b"c"]

with Cluster(4) as c:
    c.boot(edit)
    clients = [Client(c.home(host) + "/api.sock") for host in range(4)]
    owner, drainer = clients[0], clients[3]
    assert until(lambda: len(owner.hosts(available=True)) == 4, 60)
    other = Exchange(1, 4, client=owner)
    other.run(lambda _: [b"x"] * 4)
    shuffle = Exchange(1, 3, hosts=[1, 2, 3], client=owner)
    assert c.call(3, "PUT", "/v1/host/drain")[0] < 300
    try:
        got = "a map from the draining host"
        if is_refused(shuffle.via(drainer)):
            shuffle.finish([shuffle.write(0, PIECES)], timeout=60)
            # A read on any other host would count as one more coflow.
            readers = [shuffle.via(clients[host]) for host in shuffle.hosts]
            got = [it.read(part, timeout=60)[0] for part, it in enumerate(readers)]
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}"
finish(got == PIECES, f"the shuffle gives {got}")
