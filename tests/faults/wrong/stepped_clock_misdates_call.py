#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error", whatever the clocks say.

A sender is paused for 4 s. Meanwhile the steward's wall clock (libfaketime, for that process alone) steps 5 s ahead, and a finished, closed file is submitted there.
Half a second after the answer, a second run of its job rewrites half of it in place. The sender wakes, and the rewrite ends 3 s later.
The coflow must fail, or have the old or the new bytes. With --control the clock does not step.
With --wild the steward is 35 s ahead from its start, and the sender is paused for 38 s."""

import glob
import os
import signal
import sys
import time

from rig import BINARY, MIB, Cluster, finish
from rigs.absence import Call, await_answer, one_flow

OLD, NEW, WILD = b"o" * 2 * MIB, b"n" * 2 * MIB, "--wild" in sys.argv
library = (
    os.environ.get("FAKETIME_LIBRARY")
    or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
)
with Cluster(6) as c:

    def set_clock(offset):
        offset = "+0" if "--control" in sys.argv else offset
        os.rename(c.file("../clock.new", offset.encode() + b"\n"), c.dir + "/clock")

    set_clock("+35" if WILD else "+0")
    script = (
        '#!/bin/sh\nLD_PRELOAD="%s" FAKETIME_TIMESTAMP_FILE="%s/clock" FAKETIME_CACHE_DURATION=1 '
        'FAKETIME_DONT_FAKE_MONOTONIC=1 exec "%s" "$@"\n' % (library, c.dir, BINARY)
    )
    os.chmod(faked := c.file("../faked", script.encode()), 0o755)
    c.boot()
    c.kill(2)
    c.start(2, executable=faked)
    path = c.file("map.data", OLD)
    time.sleep(2)
    c.daemons[0].send_signal(signal.SIGSTOP)
    if not WILD:
        set_clock("+5")
        time.sleep(2.5)
    called = time.time()
    url = await_answer(c, call := Call(c, one_flow(path)))
    body = call.future.result()[1]
    ahead, answered = body["ticket"]["micros"] / 1e6 - called, time.time() - called
    time.sleep(0.5)
    writer = open(path, "r+b", buffering=0)
    writer.write(NEW[:MIB])
    time.sleep(36 if WILD else 1.5)
    c.daemons[0].send_signal(signal.SIGCONT)
    time.sleep(3)
    writer.write(NEW[MIB:])
    writer.close()
    end = c.outcome(2, url, 20)
    status, data = c.call(1, "GET", url + "/flows/0/0")
got = (
    "%d old and %d new bytes" % (data.count(b"o"), data.count(b"n"))
    if status == 200
    else data["code"]
)
finish(
    end == "source_changed" or (end == "complete" and data in (OLD, NEW)),
    "the steward is %.1f s ahead and answers in %.1f s, the coflow is %s, and a read gives %s"
    % (ahead, answered, end, got),
)
