#!/usr/bin/env python3
"""Two keepers of three whose only journals are on late disks vote as if wiped, and a complete coflow fails.

Promise (guarantees.md): a verdict never changes. storage.md: "disks may leave and return in any order".

Steps: an open coflow is sealed and completes while host 0 is down. Hosts 1 and 2 get a second disk, and at that start
their first is mounted late. The owner cancels, which must leave a verdict alone. The disks are then mounted.

Expected: `complete` or `unavailable` throughout. With --control the disks are mounted in time.
"""

import os
import sys

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

late = [] if "--control" in sys.argv else [1, 2]
with SecondDisk(3) as c:
    old = c.found_on_a()
    c.token()  # Ends the founders' hour.
    assert c.settled()
    assert until(
        lambda: not any(os.path.getsize(c.home(i) + "/founder") for i in range(3)), 60
    )
    url = c.submit(0, {"open": True})[0]
    c.stop(0)
    path = c.file("part", data := os.urandom(50_000))
    flows = [{"from": 1, "to": 2, "path": path}]
    assert until(
        lambda: c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200, 30
    )
    c.call(1, "POST", url + "/seal")
    assert c.outcome(1, url, 60) == "complete" and c.check(2, url, data) == "ok"
    os.unlink(path)
    for host in 1, 2:
        c.stop(host)
    for host in late:
        old[host].detach()
    for host in range(3):
        c.start_with(host, "ab")
    c.settled(seconds=8)
    answer = c.call(
        0, "POST", url + ("/seal?wait_ms=3000" if "--seal" in sys.argv else "/cancel")
    )[1]
    meanwhile = answer.get("code") or (answer["state"], answer["flows"])
    for host in late:
        old[host].mount()
        c.await_disks(host)
    c.settled()
    until(lambda: c.check(2, url, data) == "ok", 30)
    back = c.outcome(1, url, 0), c.check(2, url, data)
    for host in range(3):
        c.stop(host)
    for host in range(3):
        c.start(host)
    c.settled()
    until(lambda: c.check(2, url, data) == "ok", 30)
    again = c.outcome(1, url, 0), c.check(2, url, data)
finish(
    meanwhile in (("complete", 1), "unavailable")
    and back == again == ("complete", "ok"),
    f"without the disks: {meanwhile}; verdict and read with them: {back}; after a restart: {again}",
)
