#!/usr/bin/env python3
"""clients/python/README.md: later maps leave out a receiver "once it moves its flows off".

Steps: `limits.host_timeout_ms` is 8 s, so a host that moves off takes no batch after a gap of 2 s. Host 1 only receives.
It is drained with `--move`, and maps come every 4 s.
Expected: the shuffle completes.
With --control the host timeout is the default.
"""

import subprocess
import sys
import time

from tagflow import Client, Exchange, TagflowError

from pool import limits
from rig import BINARY, Cluster, finish

MAPS = 5


def pieces(number):
    return [b"%d/%d " % (number, p) * 2000 for p in range(3)]


with Cluster(6) as c:
    c.boot(limits(host_timeout_ms=60_000 if "--control" in sys.argv else 8000))
    owner = Client(c.home(0) + "/api.sock")
    with Exchange(MAPS, 3, hosts=[0, 1, 2], client=owner) as shuffle:
        try:
            shuffle.write(0, pieces(0))
            command = [BINARY, "drain", "--move", "--socket", c.home(1) + "/api.sock"]
            subprocess.run(command, check=True, capture_output=True)
            for number in range(1, MAPS):
                time.sleep(4)
                shuffle.write(number, pieces(number), timeout=20)
            shuffle.finish(timeout=20)
            got = all(
                shuffle.read(p, timeout=20) == [pieces(m)[p] for m in range(MAPS)]
                for p in range(3)
            )
        except (TagflowError, TimeoutError) as error:
            time.sleep(1)
            state = owner.status(shuffle.coflow).state
            got = f"{type(error).__name__}: {error}, and is {state}"
finish(got is True, f"the shuffle gives {got}")
