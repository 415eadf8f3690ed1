#!/usr/bin/env python3
# Expected to fail
"""A receiver dies once a StreamingExchange has filled its two hosts. Host 0 has all the maps' files, so it could finish.

No spare has room for the dead host's pieces, and none is freed before their reader has had them. It must at least not hang.
"""

import os
import threading
import time
from contextlib import suppress

from tagflow import Client, HostLostError, StreamingExchange

from rig import MIB, Cluster, finish

MAPS, DATA = 120, os.urandom(MIB // 4)
has_died, counts = threading.Event(), [0] * 2


def settings(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 12000")
    limited = text.replace("[storage]\n", f"[storage]\nmax_bytes = {16 * MIB}\n")
    return limited if host else text


def read(partition):
    has_died.wait()
    with suppress(HostLostError):
        for _, piece in shuffle.stream(partition):
            counts[partition] += piece == DATA


def kill_when_full():
    while client.status(shuffle.coflow).bytes_saved < 20 * MIB:
        time.sleep(0.1)
    c.kill(2)
    has_died.set()


with Cluster(5) as c:
    c.boot(settings)
    client = Client(c.home(0) + "/api.sock")
    shuffle = StreamingExchange(MAPS, 2, hosts=[1, 2], client=client)
    readers = [threading.Thread(target=read, args=[p], daemon=True) for p in range(2)]
    for thread in [*readers, threading.Thread(target=kill_when_full, daemon=True)]:
        thread.start()
    try:
        shuffle.run(lambda _: [DATA] * 2, attempts=1, timeout=150)
    except HostLostError as error:
        finish(False, f"run raises {error}")
    for thread in readers:
        thread.join()
finish(counts == [MAPS] * 2, f"the readers have {counts}")
