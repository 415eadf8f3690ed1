#!/usr/bin/env python3
"""A lost host fails an `Exchange` under `run`, if its maps are not all written again within the host timeout.

Promise (clients/python/README.md): when a host is lost before the shuffle is finished, "within about 3 s, `run` or
`finish` gives its partitions to other hosts, and has up to about 1,000 maps written again. If neither is called for
60 s, the shuffle fails". So it should not fail while `run` is being called.

Steps: `run` has 100 maps of 1 s on four threads, which write through hosts 1, 2 and 3 in turn. Host 3 dies after the
first 8 maps, and gets no more. The host timeout is 10 s; --default keeps the 60 s, and has 320 maps.
Expected: host 3's few maps are written again, and the shuffle completes.
Came: they wait behind all the others in the executor's queue. Meanwhile the coflow fails with `host_lost`.
A single map that takes over a minute has the same effect.

--control kills no host.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange, TagflowError

MAPS, TIMEOUT = (320, 60000) if "--default" in sys.argv else (100, 10000)
hosts, turns, begun = [1, 2, 3], itertools.count(), itertools.count()


class Workers(ThreadPoolExecutor):
    """As in a cluster, each task uses the daemon of the live host that it is placed on."""

    def submit(self, work, /, *args):
        def placed():
            host = hosts[next(turns) % len(hosts)]
            client = Client(c.home(host) + "/api.sock")
            return work(*[it.via(client) if it is shuffle else it for it in args])

        return super().submit(placed)


def task(number):
    if next(begun) == 8 and "--control" not in sys.argv:
        hosts.remove(3)
        threading.Timer(2.5, c.kill, [3]).start()
    time.sleep(1)
    return [b"%d %d" % (number, p) for p in range(3)]


with Cluster(5) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", f"host_timeout_ms = {TIMEOUT}"
        )
    )
    owner = Client(c.home(0) + "/api.sock")
    with (
        Exchange(MAPS, 3, hosts=[1, 2, 3], client=owner) as shuffle,
        Workers(4) as pool,
    ):
        try:
            shuffle.run(task, pool, timeout=200)
            got = shuffle.read(2) == [b"%d 2" % number for number in range(MAPS)]
        except (TagflowError, TimeoutError) as error:
            got = f"{type(error).__name__}: {error}"
finish(got is True, f"the shuffle gives {got}")
