#!/usr/bin/env python3
"""A bystander whose clock is 5 s fast must not make a paused sender complete a coflow with a half-rewritten file.

Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call". Wrong clocks never affect a verdict.

Steps: the sender is paused. Host 5, which has no flow, restarts with its clock 5 s fast (libfaketime). A file is
submitted, and half of it is rewritten 0.3 s after the answer. The sender wakes a second later.
Expected: `source_changed`.

With --sound the sender is down, the file is left alone, and host 5 returns only after the call.
Expected: `complete`.

With --control host 5's clock is right.
"""

import glob
import os
import signal
import sys
import time

from rig import BINARY, Cluster, finish
from rigs.absence import Call, await_answer, one_flow

OLD, SOUND = os.urandom(100_000), "--sound" in sys.argv
library = (
    os.environ.get("FAKETIME_LIBRARY")
    or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
)


def start_bystander():
    offset = "+0" if "--control" in sys.argv else "+5"
    script = (
        f'#!/bin/sh\nLD_PRELOAD="{library}" FAKETIME="{offset}" '
        f'FAKETIME_DONT_FAKE_MONOTONIC=1 exec "{BINARY}" "$@"\n'
    )
    os.chmod(faked := c.file("../faked", script.encode()), 0o755)
    c.start(5, executable=faked)
    c.save(5, 1, 1)


with Cluster(6) as c:
    c.boot()
    c.save(0, 1, 1)
    c.stop(5)
    if SOUND:
        c.stop(0)
    else:
        c.daemons[0].send_signal(signal.SIGSTOP)
        start_bystander()
    path = c.file("map", OLD)
    call = Call(c, one_flow(path))
    url = call.url if SOUND else await_answer(c, call)
    time.sleep(2 if SOUND else 0.3)
    if SOUND:
        start_bystander()
        c.start(0)
    else:
        with open(path, "r+b") as file:
            file.write(bytes(50_000))
        time.sleep(1)
        c.daemons[0].send_signal(signal.SIGCONT)
    end, read = c.outcome(1, url, 30), c.check(1, url, OLD)
finish(
    read == "ok" or (end == "source_changed" and not SOUND),
    f"the coflow is {end}, and a read gives {read}",
)
