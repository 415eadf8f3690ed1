#!/usr/bin/env python3
""" "An old host that was only paused changes nothing: its offers and reports are ignored", and "a pause that is taken
for a death costs only time". Host 3 is paused in the middle of sending. Its sources are rerouted to host 5, which has the same
bytes, and then the abandoned files on host 3 are deleted (not with `--control`). Host 3 stays a receiver. It wakes, and the
coflow must complete. Its waking is a race, so there are up to 15 rounds."""

import os
import signal
import sys
import time

from rig import MIB, Cluster, finish

CONTROL, MAPS, data = "--control" in sys.argv, 64, os.urandom(MIB // 4)
with Cluster(7) as c:
    c.boot()
    copy = c.file("copy", data)
    for number in range(1, 16):
        paths = [c.file("map-%d" % n, data) for n in range(MAPS)]
        url, status, _ = c.submit(
            0,
            {
                "shuffles": [
                    {
                        "senders": [{"host": 3, "path": path} for path in paths],
                        "receivers": [{"host": host} for host in (1, 2, 3, 4)],
                    }
                ]
            },
        )
        assert status == 200
        time.sleep(0.05)
        c.daemons[3].send_signal(signal.SIGSTOP)
        assert c.call(0, "GET", url + "?wait_ms=10000&until=trouble")[1][
            "troubles"
        ] == [{"host": 3, "kind": "silent"}]
        moves = [
            {"from": 3, "to": 5, "flow": 4 * n, "source": {"path": copy}}
            for n in range(MAPS)
        ]
        assert c.call(0, "PUT", url + "/reroutes/0", {"senders": moves})[0] == 200
        for path in [] if CONTROL else paths:
            os.unlink(path)
        time.sleep(1)
        c.daemons[3].send_signal(signal.SIGCONT)
        status = c.call(0, "GET", url + "?wait_ms=30000")[1]
        c.call(0, "DELETE", url)
        if status["state"] != "complete":
            break
finish(
    status["state"] == "complete",
    "round %d: the coflow is %s %s"
    % (number, status["state"], status.get("failure", "")),
)
