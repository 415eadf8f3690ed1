#!/usr/bin/env python3
"""P5: pausing a host "may cost time, never a right answer". docs/batches.md: a rerouted receiver's saved batches
"are lost after the host timeout" if it stays silent and the sources have gone.

Host 1 saves 8 batches of an independent coflow, which host 3 sent, and their sources are deleted, as `saved`
allows. Both are paused, and host 1's flows are rerouted to host 2. They resume after 6 s of a host timeout of 60.
No batch may be reported `lost`, no read may give `data_lost`, and the sealed coflow must complete.
At 2b4d0621 the sender's "the source is gone" is taken for the last word, while host 1 sends its copies,
and the coflow fails with `data_lost`. Links of 0.1 Gbps only make the handover last.
`--control` reroutes with no pause. It is the soak's seed 3020067622.
"""

import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish
from streams import Stream

BATCHES = range(8)


def received(c):
    text = c.call(2, "GET", "/metrics")[1].decode()
    return re.findall(r"(?m)^tagflow_bytes_received\S* (\S+)", text)


def attempt(c):
    stream, data = Stream(c), os.urandom(16 * MIB)
    for batch in BATCHES:
        path = c.file("map-%d" % batch, data)
        stream.add(batch, [(3, 1, path)])
        assert stream.fate(batch) == "saved"
        os.unlink(path)
    if "--control" not in sys.argv:
        for host in (1, 3):
            c.daemons[host].send_signal(signal.SIGSTOP)
    time.sleep(1)
    moved = stream.call("PUT", "/reroutes/0", {"receivers": [{"from": 1, "to": 2}]})
    assert isinstance(moved, dict), moved
    stream.call("POST", "/seal")
    time.sleep(2)
    # A reader has the new receiver ask for the flows.
    early = ThreadPoolExecutor().submit(stream.read, 2, BATCHES[-1])
    time.sleep(3)
    c.daemons[1].send_signal(signal.SIGCONT)
    # The sender returns while host 1 is handing the batches on.
    before = received(c)
    until = time.monotonic() + 5
    while received(c) == before and time.monotonic() < until:
        time.sleep(0.01)
    c.daemons[3].send_signal(signal.SIGCONT)
    verdict = c.outcome(0, stream.url, 30)
    stream.follow()
    lost = [batch for batch in BATCHES if "lost" in stream.states[batch]]
    time.sleep(3)

    def reads(query):
        got = (stream.call("GET", f"/flows/{it}/0{query}", host=2) for it in BATCHES)
        return sorted({"ok" if it == data else str(it)[:20] for it in got})

    first = "ok" if early.result() in (data, "host_lost") else str(early.result())[:20]
    return verdict, lost, first, reads(""), reads("?anywhere=true")


with Cluster(6) as c:
    c.boot(lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 0.1", text))
    results = [attempt(c) for _ in range(2)]
finish(
    all(it == ("complete", [], "ok", ["ok"], ["ok"]) for it in results),
    "verdict, lost batches, the waiting read, later reads, and reads anywhere: %s"
    % results,
)
