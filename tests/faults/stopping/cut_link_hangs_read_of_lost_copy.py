#!/usr/bin/env python3
"""If a copy is gone and its sender is out of reach for the host timeout, a read "gives `host_lost` until the
sender returns", and a cut between a sender and a receiver ends "within 150 s" (2.5 host timeouts).

A coflow completes. Its receiver comes back with an empty disk, and only the link between it and the sender is cut. A read
must end, with the bytes or an error. The host timeout is 6 s, and the read is given 60; --defaults makes those 60 and 200.
With --control the sender is cut off from every host. Needs root, ip and nft."""

import shutil
import sys
import time

from wire import Net, finish

TIMEOUT_S, PATIENCE_S = (60, 200) if "--defaults" in sys.argv else (6, 60)

with Net(where=None) as net:
    net.switched(6, 1500)
    net.boot(
        1,
        1500,
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d" % (TIMEOUT_S * 1000)
        ),
    )
    time.sleep(2)
    url, _, _ = net.submit([(1, 2, net.file("a", 1))], at=0)
    assert net.outcome(0, url, 10) == "complete"
    net.kill(2)
    shutil.rmtree(net.home(2) + "/data")
    peers = "10.80.0.0/24" if "--control" in sys.argv else net.hosts[2].ip
    net.hosts[1].run(
        "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
        "add chain ip cut out { type filter hook output priority 0; };"
        "add rule ip cut in ip saddr %s drop; add rule ip cut out ip daddr %s drop'"
        % (peers, peers)
    )
    net.start(2)
    began = time.time()
    status, body = net.call(2, "GET", url + "/flows/0/0", timeout=PATIENCE_S)
    took = time.time() - began
    net.hosts[1].run("nft delete table ip cut")
    time.sleep(3)
    healed = net.call(2, "GET", url + "/flows/0/0", timeout=30)[0]
finish(
    status != 0,
    "after %.0f s the read has %s; once the link is back, a read gets %d"
    % (took, "its bytes" if status == 200 else body["code"], healed),
)
