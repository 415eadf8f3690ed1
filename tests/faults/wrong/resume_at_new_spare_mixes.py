#!/usr/bin/env python3
# Expected to fail
"""Never mixed data, "also across a resume"; `offset` alone "is refused where there could have been another version".
A reader has the first MiB of a flow when its host, which also sent it, dies. Both ends are rerouted to a spare, where the map
runs again with other bytes. The spare's daemon is started just after the reroute names it (with `--control`, before).
The reader follows `wrong_host` and resumes with `offset`. That must be refused."""

import os
import sys
import time

from rig import MIB, Cluster, finish

SIZE, SPARE, CONTROL = 8 * MIB, 7, "--control" in sys.argv


class WithSpare(Cluster):
    wanted = CONTROL

    def start(self, host, **options):
        if host != SPARE or self.wanted:
            super().start(host, **options)


with WithSpare(8) as c:
    c.boot()
    time.sleep(2)
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    assert (
        c.call(
            0,
            "PUT",
            url,
            {
                "flows": [
                    {"from": 3, "to": 3, "path": c.file("first-run", b"A" * SIZE)},
                    {"from": 2, "to": 1, "path": c.root + "/slow-map", "late": True},
                ]
            },
        )[0]
        == 200
    )
    got = c.request(3, "GET", url + "/flows/0/0").read(MIB)
    c.kill(3)
    assert (
        c.call(
            0,
            "PUT",
            url + "/reroutes/0",
            {
                "senders": [
                    {
                        "from": 3,
                        "to": SPARE,
                        "flow": 0,
                        "source": {"path": c.file("second-run", b"B" * SIZE)},
                    }
                ],
                "receivers": [{"from": 3, "to": SPARE}],
            },
        )[0]
        == 200
    )
    if not CONTROL:
        c.wanted = True
        c.start(SPARE)
    os.rename(c.file("new", b"x"), c.root + "/slow-map")
    assert c.outcome(0, url, 30) == "complete"
    assert c.call(0, "GET", url + "/flows/0/0")[1]["host"] == SPARE
    status, rest = c.call(SPARE, "GET", "%s/flows/0/0?offset=%d" % (url, len(got)))
got += rest if status == 200 else b""
finish(
    b"B" not in got,
    "the resume got HTTP %d, which makes %d old and %d new bytes"
    % (status, got.count(b"A"), got.count(b"B")),
)
