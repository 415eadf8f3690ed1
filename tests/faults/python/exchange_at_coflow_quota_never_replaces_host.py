#!/usr/bin/env python3
"""An `Exchange` does not go round a lost host while its tenant is at `max_coflows`, though that needs no new coflow.

Promise (clients/python/README.md): if a host is lost before the finish, "within about 3 s, `run` or `finish` gives its
partitions to a host with room for as many average ones".
Steps: a tenant may have two coflows on each host, and has two small shuffles. A receiver that ran no map dies.
Expected: its partition goes to another of the shuffle's hosts, all of which have room, as with 0.5.0's client.

--control allows three coflows. The host timeout is 15 s only to be brief.
"""

import re
import sys

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

MOST = 3 if "--control" in sys.argv else 2


def edit(_, text):
    return re.sub(
        r"(?m)^host_timeout_ms = .*",
        f"host_timeout_ms = 15000\ntenant_coflows = {MOST}",
        text,
    )


with Cluster(4) as c:
    c.boot(edit)
    owner = Client(c.home(0) + "/api.sock")
    other, shuffle = (Exchange(1, 4, client=owner) for _ in range(2))
    other.run(lambda _: [b"x"] * 4)
    written = [shuffle.write(0, [b"a", b"b", b"c", b"d"])]
    c.kill(3)
    owner.watch(shuffle.coflow, timeout=30)
    try:
        shuffle.finish(written, timeout=40)
        got = shuffle.read(3, timeout=20) == [b"d"]
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}"
finish(got is True, f"the shuffle gives {got}")
