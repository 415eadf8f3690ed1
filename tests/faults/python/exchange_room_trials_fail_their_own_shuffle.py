#!/usr/bin/env python3
"""An `Exchange` that fits fails with `no_space`, because its own trials for room take the room that its maps need.

Promise (I37; clients/python/README.md): before a host has any piece, "maps give its partitions to the other hosts, as
they do if it drains".
Steps: the hosts have 100 MiB each. Hosts 1 to 4 are to get 40 MiB from 32 maps in worker processes. Host 4 is drained
before the first map, so the others need 54 MiB each. It is a race, so up to four shuffles run, each on empty disks.
--control leaves host 4 out of the shuffle, so that the same hosts get the same bytes with no trial.
"""

import multiprocessing
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from tagflow import Client, Exchange, Flow, NoSpaceError, TagflowError

from rig import BINARY, MIB, Cluster, finish

MAPS, PARTITIONS = 32, 12
HOSTS = [1, 2, 3] if "--control" in sys.argv else [1, 2, 3, 4]


def task(number):
    return [bytes([number, p]) * (40 * MIB // MAPS // 6) for p in range(PARTITIONS)]


def await_empty_disks():
    """Until each host would take 85 MiB."""
    flows = [
        Flow(it, it, c.root + "/never", bytes=85 * MIB, late=True) for it in range(4)
    ]
    while True:
        try:
            client.submit(probe := client.new_id(), flows)
            client.release(probe)
            break
        except NoSpaceError:
            time.sleep(0.1)
    for host in range(4):
        with Client(c.home(host) + "/api.sock") as there:
            while list(there.coflows()):
                time.sleep(0.1)


with Cluster(5) as c:
    c.boot(
        lambda _, text: text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    )
    os.environ["TAGFLOW_SOCKET"] = c.home(0) + "/api.sock"
    subprocess.run([BINARY, "drain", "--socket", c.home(4) + "/api.sock"], check=True)
    client, got = Client(), "the right rows"
    with ProcessPoolExecutor(8, multiprocessing.get_context("fork")) as pool:
        for number in range(1, 5):
            await_empty_disks()
            with Exchange(MAPS, PARTITIONS, hosts=HOSTS) as shuffle:
                try:
                    shuffle.run(task, pool, timeout=60)
                    assert shuffle.read(3) == [task(m)[3] for m in range(MAPS)]
                except TagflowError as error:
                    got = f"{type(error).__name__}: {error}"
                    break
finish(got == "the right rows", f"shuffle {number} gives {got}")
