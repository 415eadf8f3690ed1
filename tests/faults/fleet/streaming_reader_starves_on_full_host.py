#!/usr/bin/env python3
"""No fault. Four hosts of 40 MiB, one writer, and a reader of each partition on its own host. Partition 0 is hot,
and the shuffle is larger than the disks. With --control the partitions are even."""

import os
import sys
import threading
import time

from tagflow import Client, StreamingExchange

from rig import MIB, Cluster, finish

MAPS, START = 80, time.time()
SIZES = [MIB // 2] * 4 if "--control" in sys.argv else [1_677_721] + [104_857] * 3
DATA, got, errors = os.urandom(2 * MIB), [0] * 4, []


def client(host):
    return Client(c.home(host) + "/api.sock")


def read(partition):
    try:
        for _ in shuffle.via(client(partition)).stream(partition, timeout=100):
            got[partition] += 1
    except Exception as error:
        errors.append(
            f"reader {partition}, after {got[partition]} pieces and {time.time() - START:.0f} s: {error!r}"
        )


with Cluster(4) as c:
    c.boot(
        lambda _, it: it.replace("[storage]\n", f"[storage]\nmax_bytes = {40 * MIB}\n")
    )
    with StreamingExchange(MAPS, 4, client=client(0), hosts=range(4)) as shuffle:
        for p in range(4):
            threading.Thread(target=read, args=[p], daemon=True).start()
        try:
            for number in range(MAPS):
                pieces = [DATA[:it] for it in SIZES]
                shuffle.via(client(number % 4)).write(number, pieces, timeout=25)
            shuffle.finish(timeout=25)
        except Exception as error:
            status = c.call(0, "GET", "/v1/coflows/" + shuffle.coflow)[1]
            errors.append(
                f"map {number}: {error!r}; readers have {got}; {status}; room {client(0).room()}"
            )
        time.sleep(1)
        line = "; ".join(errors)
finish(not line, line or "the shuffle ended")
