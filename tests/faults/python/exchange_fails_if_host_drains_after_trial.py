#!/usr/bin/env python3
# Expected to fail
"""A host starts to drain between an `Exchange`'s trial of it and the first batch. The shuffle should use other hosts."""

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

add = Client.add


def drain_and_add(*args, **options):
    assert c.call(3, "PUT", "/v1/host/drain")[0] < 300
    return add(*args, **options)


with Cluster(4) as c:
    c.boot()
    Client.add = drain_and_add
    shuffle = Exchange(1, 4, client=Client(c.home(0) + "/api.sock"))
    try:
        got = shuffle.run(lambda _: [b"piece"] * 4, timeout=30).state
    except TagflowError as error:
        got = repr(error)
finish(got == "complete", f"the shuffle gives {got}")
