#!/usr/bin/env python3
# Needs a quiet machine
"""Control bytes stay under 1% of a link. No fault, and links of 0.1 Gbps. Host 0 admits 16 open coflows of 3,000 flows of 16 KiB, each between
two other hosts. Each receiver streams its flows in one read call, and then the coflow is sealed. With --control it is sealed first, and
the readers wait for the verdict. Meanwhile a bystander reads the saved flows of another open coflow, one by one."""

import os
import re
import sys
import threading
import time

import rig

HOSTS, FLOWS = 17, 3000
with rig.Cluster(HOSTS) as c:
    c.boot(lambda host, text: re.sub("gbps = .*", "gbps = 0.1", text))
    path = c.file("a", os.urandom(16 << 10))
    time.sleep(2)

    def opened(sender, receiver, flows):
        shuffle = {
            "senders": [{"host": sender, "path": path}],
            "receivers": [{"host": receiver}] * flows,
        }
        url = c.submit(0, {"open": True})[0]
        assert c.call(0, "PUT", url + "/batches/0", {"shuffles": [shuffle]})[0] == 200
        return url

    def stage(sender, receiver):
        url = opened(sender, receiver, FLOWS)
        if "--control" in sys.argv:
            c.call(0, "POST", url + "/seal")
            c.outcome(0, url, 60)
        answer = c.request(
            receiver, "POST", url + "/read", {"flows": [{"index": 0, "count": FLOWS}]}
        )
        while answer.read(1 << 20):
            pass
        c.call(0, "POST", url + "/seal")
        assert c.outcome(0, url, 60) == "complete"

    def sent():
        return c.call(0, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"]

    other, waits = opened(1, 2, 100), []
    time.sleep(1)
    before, began = sent(), time.time()
    threads = [
        threading.Thread(target=stage, args=(h, h % (HOSTS - 1) + 1))
        for h in range(1, HOSTS)
    ]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        asked = time.time()
        c.call(2, "GET", other + "/flows/0/%d" % (len(waits) % 100))
        waits.append(time.time() - asked)
        time.sleep(0.3)
    total, took = sent() - before, time.time() - began
    share = total / took / 12.5e6
rig.finish(
    share < 0.01,
    "host 0 sent %d control bytes in %.1f s, or %.2f%% of its link. The bystander read %d saved flows, and waited up to %.2f s for each"
    % (total, took, 100 * share, len(waits), max(waits)),
)
