#!/usr/bin/env python3
"""docs/sources.md: small listed flows of one file are opened together, and each keeps the promises of a source of its own.

Each coflow has such flows from host 0 to hosts 1 and 2, with other sources' between them. Host 2 is paused, so half are saved and half on offer.
Then a file changes, or one flow is rerouted, or a host restarts. Last, a receiver loses its disk after the verdicts.
"""

import os
import shutil
import signal
import struct

from rig import Cluster, finish

LENGTHS = [0 if n == 7 else 300_000 if n == 12 else 1_000 + 37 * n for n in range(90)]
STARTS = [sum(LENGTHS[:n]) + 100 * (n // 5) for n in range(90)]
DATA = os.urandom(STARTS[-1] + LENGTHS[-1])
ends = {}


class Stage:
    def __init__(self, name, expected="complete", data=DATA):
        self.name, self.expected, self.path = name, expected, c.file(name, data)
        self.receivers = [1 + n % 2 for n in range(90)]
        self.url = c.submit(4, {"open": True})[0]

    def add(self, batch=0):
        flows = [
            {
                "from": 3 if n % 11 == 10 else 0,
                "to": self.receivers[n],
                "extents": [{"path": self.path, "offset": start, "length": length}],
            }
            for n, (start, length) in enumerate(zip(STARTS, LENGTHS))
        ]
        c.call(4, "PUT", f"{self.url}/batches/{batch}", {"flows": flows})
        return self

    def write(self, data, mode="r+b"):
        with open(self.path, mode) as out:
            out.write(data)

    def reroute(self, side, old, flow):
        move = {side: [{"from": old, "to": 3, "flow": flow}]}
        assert c.call(4, "PUT", self.url + "/reroutes/0", move)[0] == 200

    def is_whole_on(self, host):
        flows = [n for n, to in enumerate(self.receivers) if to == host]
        wanted = {"flows": [{"index": n} for n in flows]}
        return c.call(host, "POST", self.url + "/read", wanted)[1] == b"".join(
            struct.pack(">IIQ", 0, n, LENGTHS[n]) + DATA[STARTS[n] :][: LENGTHS[n]]
            for n in flows
        )

    def judge(self, when=""):
        c.call(4, "POST", self.url + "/seal")
        end = c.outcome(4, self.url, 30)
        if end == "complete" and not all(map(self.is_whole_on, set(self.receivers))):
            end = "wrong bytes"
        if end not in self.expected.split():
            ends[self.name + when] = end


def send_halves(*stages):
    c.daemons[2].send_signal(signal.SIGSTOP)
    for stage in stages:
        stage.add()
        while c.call(4, "GET", stage.url)[1]["flows_saved"] < 45:
            pass


def judge(*stages):
    c.daemons[2].send_signal(signal.SIGCONT)
    for stage in stages:
        stage.judge()


def wipe(host):
    c.kill(host)
    shutil.rmtree(c.home(host) + "/data")
    c.start(host)


with Cluster(5) as c:
    c.boot()
    plain, spill = Stage("plain"), Stage("spill")
    with open(spill.path, "ab"):
        judge(
            plain.add(), spill.add(), Stage("short", "source_changed", DATA[:-1]).add()
        )

    stages = touched, grown, sender, receiver, rewritten, deleted = (
        *map(Stage, ("touched", "grown", "sender", "receiver")),
        Stage("rewritten", "source_changed"),
        # A sender may still have it open.
        Stage("deleted", "source_missing complete"),
    )
    send_halves(*stages)
    touched.write(DATA)
    grown.write(b"more", "ab")
    grown.add(batch=1)
    sender.reroute("senders", 0, 5)
    receiver.reroute("receivers", 2, 5)
    receiver.receivers[5] = 3
    # Only flows 4 and 5 change, of which the first is saved.
    rewritten.write(DATA[: STARTS[4]] + os.urandom(STARTS[6] - STARTS[4]))
    os.unlink(deleted.path)
    judge(*stages)

    # All the flows of the first two are delivered, and half of the third's.
    stale = Stage("stale", "source_changed").add()
    delivered, wiped = Stage("delivered").add(), Stage("wiped")
    assert all(it.is_whole_on(host) for it in (stale, delivered) for host in (1, 2))
    stale.write(DATA[:-1] + bytes([DATA[-1] ^ 1]))
    judge(stale.add(batch=1))
    send_halves(wiped)
    wipe(1)
    judge(delivered, wiped)

    stages = resumed, changed = Stage("resumed"), Stage("changed", "source_changed")
    send_halves(*stages)
    c.stop(0)
    changed.write(os.urandom(len(DATA)))
    c.start(0)
    judge(*stages)

    last = Stage("last").add()
    judge(last)
    wipe(2)
    for stage in plain, last:
        stage.judge(", fetched again")
finish(not ends, f"unexpected ends: {ends}")
