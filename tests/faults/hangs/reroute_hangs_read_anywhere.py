#!/usr/bin/env python3
"""A read with `anywhere` hangs for good if its host is rerouted to one that the read already borrows from.

Promise (copies.md): "With `anywhere=true` ... a read works on any host." batches.md: a saved batch's flows "can be read".

Steps: a saved independent batch has 20,000 small flows, on hosts 1 and 2 in turn. A client reads them all at host 2,
and is slow to begin. Meanwhile the owner reroutes receiver 2 to host 1, and host 1 gets all the flows. No fault.

Expected: 20,000 frames, or an error that lets the client ask again.
Came: about 2,000 frames, and then nothing.

With --control receiver 2 is rerouted to host 3.
"""

import http.client
import os
import sys
import time

from rig import Cluster, finish
from streams import Stream

TO = 3 if "--control" in sys.argv else 1
FLOWS, SIZE = 20_000, 2000


def cpu(host):
    return (
        sum(map(int, open(f"/proc/{c.daemons[host].pid}/stat").read().split()[13:15]))
        / 100
    )


with Cluster(4) as c:
    c.boot()
    senders = [{"host": 0, "path": c.file("a", os.urandom(SIZE))}] * 100
    receivers = [{"host": 1}, {"host": 2}] * (FLOWS // 200)
    s = Stream(c)
    s.call(
        "PUT",
        "/batches/0",
        {"shuffles": [{"senders": senders, "receivers": receivers}]},
    )
    assert s.fate(0) == "saved"
    request = {"flows": [{"index": 0, "count": FLOWS}], "anywhere": True}
    answer = c.request(2, "POST", s.url + "/read", request, timeout=70)
    time.sleep(2)
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 2, "to": TO}]})
    assert len(s.call("POST", "/read", request, TO)) == FLOWS * (16 + SIZE)
    count, hangs, before = 0, False, [cpu(0), cpu(2)]
    try:
        while chunk := answer.read1(1 << 20):
            count += len(chunk)
    except TimeoutError:
        hangs = True
    except (OSError, http.client.HTTPException):
        pass
    used = f"the steward used {cpu(0) - before[0]:.0f} s of CPU, and the reading host {cpu(2) - before[1]:.0f} s"
finish(
    not hangs,
    f"{count // (16 + SIZE)} of {FLOWS} frames came{', then nothing for 70 s' * hangs}; {used}",
)
