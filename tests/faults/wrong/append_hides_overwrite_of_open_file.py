#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error".

A producer submits 256 MiB of a file that it keeps open. The sender is paused once it has begun to take the digest. After the answer the producer overwrites
half of the last 2 MiB, and appends a line. The sender wakes, and the other half follows 8 s later. The coflow must fail, or have the old bytes.
With --in-place nothing is appended."""

import os
import signal
import sys
import time

from rig import MIB, Cluster, finish
from rigs.absence import Call, await_answer

SIZE, OLD, NEW = 256 * MIB, b"o" * 2 * MIB, b"n" * 2 * MIB
TAIL = SIZE - len(OLD)


def bytes_read():
    with open("/proc/%d/io" % sender.pid) as counts:
        return int(counts.readline().split()[1])


with Cluster(6) as c:
    c.boot()
    sender, spill = c.daemons[0], os.open(path := c.file("spill", b""), os.O_WRONLY)
    os.pwrite(spill, OLD, TAIL)
    time.sleep(1.5)
    flow = {
        "from": 0,
        "to": 1,
        "extents": [{"path": path, "offset": 0, "length": SIZE}],
    }
    before, call = bytes_read(), Call(c, {"flows": [flow]})
    while bytes_read() < before + MIB and not call.future.done():
        time.sleep(0.001)
    sender.send_signal(signal.SIGSTOP)
    url = await_answer(c, call)
    time.sleep(0.5)
    os.pwrite(spill, NEW[:MIB], TAIL)
    if "--in-place" not in sys.argv:
        os.pwrite(spill, b"line\n", SIZE)
    sender.send_signal(signal.SIGCONT)
    c.outcome(2, url, 8)
    os.pwrite(spill, NEW[MIB:], TAIL + MIB)
    os.close(spill)
    end = c.outcome(2, url, 120)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data[TAIL:] == OLD),
    "the coflow is %s, and a read gives %s" % (end, got),
)
