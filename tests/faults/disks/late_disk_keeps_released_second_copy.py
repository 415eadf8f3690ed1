#!/usr/bin/env python3
"""api.md: a release frees a coflow's bytes on every host, and one that is away does so when it hears (B24).

Hosts 1 and 2 save second copies, and are killed before their disk b's journal has caught up. They start without their disk a.
The coflows are released, and the disks are mounted. Expected: no host holds a coflow or a byte.
With --control the disks are on time. Disk b fails first, so no timing is needed; with --sound-b it only lags.
 With --one-copy they are plain receivers.
"""

import os
import sys

from device import Image
from pool import limits, until
from rig import finish
from rigs.second_disk import SecondDisk

has = lambda flag: "--" + flag in sys.argv
with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=3000, host_timeout_ms=3000), only=[])
    a, b = (
        [Image(f"{c.home(i)}/{it}.img", f"{c.home(i)}/{it}") for i in range(3)]
        for it in "ab"
    )
    for host in range(3):
        c.start_with(host, "ab")
    assert c.settled()
    for host in (1, 2) if not has("sound-b") else ():
        # A clean stop gives b the cluster's records, without which its host would be silent.
        c.stop(host), c.start(host)
        assert c.settled()
        b[host].shut_down()
    urls = []
    for n in range(24):
        to, copies = (1 + n % 2, 1) if has("one-copy") else (0, 2)
        flows = [
            {"from": 0, "to": to, "path": c.file(f"f{n}-{i}", os.urandom(30_000))}
            for i in range(6)
        ]
        urls.append(c.submit(0, {"flows": flows, "copies": copies})[0])
    assert all(c.outcome(0, url, 30) == "complete" for url in urls)
    for host in 1, 2:
        c.kill(host)
    for host in 1, 2:
        b[host].detach(), b[host].mount()
        has("control") or a[host].detach()
    for host in 1, 2:
        c.start(host)
    # Only one disk stays away, so that the keepers can answer.
    has("control") or a[2].mount()
    c.await_disks(2)
    for url in urls:
        assert until(lambda: c.call(0, "DELETE", url)[0] == 200, 30)
    until(lambda: c.info(1)["live_coflows"] == 0, 5)
    has("control") or a[1].mount()
    c.await_disks(1)
    left = lambda: [
        (c.info(it)["stored_bytes"], c.info(it)["live_coflows"]) for it in range(3)
    ]
    until(lambda: left() == [(0, 0)] * 3, 90 if has("long") else 15)
    held, listed = left(), c.call(1, "GET", "/v1/coflows")[1]
finish(
    held == [(0, 0)] * 3,
    f"bytes and coflows after the last release: {held}; host 1 lists {listed[:1]}",
)
