#!/usr/bin/env python3
# Mechanism: the store's files
"""Both copies of flows that nobody reads rot, one after the other, and there is no source. The scan must mend the first before the second goes."""

import time

from holders import Stage
from pool import until
from rig import MIB, Cluster, finish


def places(host, mark):
    for path in c.segments("data", host):
        with open(path, "rb") as file:
            if (at := file.read().find(mark)) >= 0:
                yield path, at


with Cluster(3) as c:
    fast = "[storage]\nscan_bytes_per_s = 8000000000\n"
    c.boot(lambda _, text: text.replace("scan_bytes", "#").replace("[storage]\n", fast))
    stage = Stage(c, [0, 1], [2], 2, sizes=[5 * MIB])
    marks = [parts[0][-4000:-3984] for parts in stage.parts]
    mended = []
    for host in stage.holders()[0]:
        # Until then the store may have the bytes in memory too.
        time.sleep(1.5)
        for path, at in [next(places(host, mark)) for mark in marks]:
            with open(path, "r+b") as file:
                file.seek(at)
                file.write(bytes(16))
        mended.append(until(lambda h=host: all(any(places(h, it)) for it in marks), 20))
        until(lambda: not stage.at_risk(), 20)
    readable = stage.readable()[0]
finish(all(mended) and len(readable) == 2, f"mended: {mended}, read on {readable}")
