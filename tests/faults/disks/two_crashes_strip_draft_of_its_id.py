#!/usr/bin/env python3
"""Two quick crashes of a receiver leave an interrupted submission's flows with no ID, so its release frees nothing.

Promise (verdicts.md, api.md): flows of an interrupted submission stay until its ID is repeated or released, and a release
frees the coflow's bytes on every host.

Steps: a transient host takes five submissions that it also receives, while their keepers are paused. It is killed as soon as it
has saved flows, and again as soon as it answers after its start. Then all hosts run. The client repeats each call, and releases
its ID.
Expected: the host holds no bytes.
With --control the host crashes only once.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import limits, until
from rig import finish, new_id
from rigs.mishaps import CONTROL, join

HOST, KEEPERS, SIZE, HOST_TIMEOUT = 3, (0, 2), 100_000, 5


def stored():
    return c.info(HOST)["stored_bytes"]


def spin(condition):
    end = time.time() + 5
    while not condition() and time.time() < end:
        pass


def is_freed():
    urls = ["/v1/coflows/" + new_id() for _ in range(5)]
    flow = {"from": 1, "to": HOST, "path": c.file("a", os.urandom(SIZE))}
    for keeper in KEEPERS:
        c.pause(keeper)
    for url in urls:
        pool.submit(c.call, HOST, "PUT", url, {"flows": [flow]})
    spin(lambda: stored() >= SIZE)
    time.sleep(0.01)
    c.kill(HOST)
    if not CONTROL:
        c.spawn(HOST)
        spin(lambda: c.call(HOST, "GET", "/healthz", timeout=1)[0])
        c.kill(HOST)
    c.start(HOST)
    for keeper in KEEPERS:
        c.wake(keeper)
    for url in urls:
        assert c.call(HOST, "PUT", url + "?wait_ms=5000", {"flows": [flow]})[0] == 200
        assert c.call(HOST, "DELETE", url)[0] == 200
    return until(lambda: stored() == 0, 4 * HOST_TIMEOUT)


with Site(3) as c, ThreadPoolExecutor(5) as pool:
    c.found(limits(host_timeout_ms=HOST_TIMEOUT * 1000))
    assert c.settled()
    join(c, [HOST], transient=True)
    good = all(c.settled() and is_freed() for _ in range(6))
    left, listed = stored(), c.call(HOST, "GET", "/v1/coflows")[1]
finish(
    good, f"after the releases the host holds {left} bytes, in {len(listed)} coflows"
)
