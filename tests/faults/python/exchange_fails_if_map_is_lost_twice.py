#!/usr/bin/env python3
"""An `Exchange` under `run` fails if a map is lost a second time, and then takes over the host timeout.

Promise (clients/python/README.md): `run` has a lost host's maps written again. Only "if neither is called for 60 s,
the shuffle fails".
Steps: map 0 is written on host 1, which dies. It is written again on host 2, which dies too. Its third attempt takes
longer than the host timeout, here 10 s, as any map does that waits in a long queue.
Expected: the shuffle completes, as it does when the second attempt is that slow.

--control loses only host 1, and has the second attempt be slow.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish

doomed = [1] if "--control" in sys.argv else [1, 2]
is_safe = threading.Event()


class Workers(ThreadPoolExecutor):
    def submit(self, work, shuffle, task, number, *rest):
        def placed():
            host = doomed.pop(0) if number == 0 and doomed else 3
            if host == 3:
                is_safe.wait(60 if number else 14)
            written = work(
                shuffle.via(Client(c.home(host) + "/api.sock")), task, number, *rest
            )
            is_safe.set() if host == 3 else c.kill(host)
            return written

        return super().submit(placed)


with Cluster(7) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 10000"
        )
    )
    owner = Client(c.home(0) + "/api.sock")
    with (
        Exchange(2, 4, hosts=[1, 2, 3, 4], client=owner) as shuffle,
        Workers(3) as pool,
    ):
        try:
            shuffle.run(
                lambda m: [b"%d %d" % (m, p) for p in range(4)], pool, timeout=90
            )
            got = all(shuffle.read(p) == [b"0 %d" % p, b"1 %d" % p] for p in range(4))
        except (TagflowError, TimeoutError) as error:
            got = f"{type(error).__name__}: {error}"
        is_safe.set()
finish(got is True, f"the shuffle gives {got}")
