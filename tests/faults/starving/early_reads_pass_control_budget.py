#!/usr/bin/env python3
# Needs a quiet machine
"""Control bytes stay under 1% of a link. No fault, and links of 0.1 Gbps, so that one machine can fill them all. Host 0 admits 16 coflows of 400 flows of 128 KiB, each between two other
hosts, and each receiver streams its flows in one read call as they come. With --control the readers wait for the verdicts."""

import os
import re
import sys
import threading
import time

import rig

HOSTS, FLOWS = 17, 400
with rig.Cluster(HOSTS) as c:
    c.boot(lambda host, text: re.sub("gbps = .*", "gbps = 0.1", text))
    path = c.file("a", os.urandom(128 << 10))
    time.sleep(2)

    def stage(sender, receiver):
        shuffle = {
            "senders": [{"host": sender, "path": path}],
            "receivers": [{"host": receiver}] * FLOWS,
        }
        url, status, body = c.submit(0, {"shuffles": [shuffle]})
        assert status == 200, body
        if "--control" in sys.argv:
            c.outcome(0, url, 60)
        answer = c.request(
            receiver, "POST", url + "/read", {"flows": [{"index": 0, "count": FLOWS}]}
        )
        while answer.read(1 << 20):
            pass
        assert c.outcome(0, url, 60) == "complete"

    def counters():
        return c.call(0, "GET", "/v1/host")[1]["counters"]

    before, began = counters()["control_bytes_sent"], time.time()
    threads = [
        threading.Thread(target=stage, args=(h, h % (HOSTS - 1) + 1))
        for h in range(1, HOSTS)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    sent, took = counters()["control_bytes_sent"] - before, time.time() - began
    share = sent / took / 12.5e6
rig.finish(
    share < 0.01,
    "host 0 sent %d control bytes in %.1f s, or %.2f%% of its link"
    % (sent, took, 100 * share),
)
