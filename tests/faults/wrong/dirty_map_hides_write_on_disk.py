#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error", also if the source changes "through a map".

A producer fills its spill file through a map, on ext4, and keeps the map to use it again. The file is submitted while its sender is paused. A second after
the answer the producer stores half of its next version, the sender wakes, and the rest follows 3 s later. The coflow must fail, or have the old or the new bytes.
With --control the pages are synced before the call, so that the next store moves the file's times. With --awake the sender is not paused, but the receiver is."""

import mmap
import signal
import subprocess
import sys
import time

from rig import MIB, Cluster, finish
from rigs.absence import Call, await_answer, one_flow

OLD, NEW = b"o" * 2 * MIB, b"n" * 2 * MIB
with Cluster(6) as c:
    kind = subprocess.check_output(["stat", "-fc%T", c.root], text=True)
    assert "tmpfs" not in kind, "TMPDIR must be on a disk"
    c.boot()
    time.sleep(1.5)
    with open(path := c.file("spill", bytes(2 * MIB)), "r+b") as file:
        pages = mmap.mmap(file.fileno(), 0)
    pages[:] = OLD
    if "--control" in sys.argv:
        pages.flush()
    paused = c.daemons[1 if "--awake" in sys.argv else 0]
    paused.send_signal(signal.SIGSTOP)
    call = Call(c, one_flow(path))
    url = call.url if "--awake" in sys.argv else await_answer(c, call)
    assert call.future.result()[0] == 200
    time.sleep(1)
    pages[:MIB] = NEW[:MIB]
    paused.send_signal(signal.SIGCONT)
    time.sleep(3)
    pages[MIB:] = NEW[MIB:]
    pages.close()
    end = c.outcome(2, url, 20)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data in (OLD, NEW)),
    "the coflow is %s, and a read gives %s" % (end, got),
)
