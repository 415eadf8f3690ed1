#!/usr/bin/env python3
"""docs/api.md: a release frees a coflow's bytes on every host. docs/copies.md: a drain returns once lots have moved.

Host 0 has two disks. It is killed during reads with `anywhere`, and one disk is mounted a few seconds after its restart.
Expected: after the release it holds nothing, and can be drained. Came: it lists coflows that nobody made, and cannot.
With --control the disk stays mounted.
"""

import sys
import threading
import time

from addressed import Site
from device import Image
from pool import limits
from rig import finish

CONTROL = "--control" in sys.argv


def read_until_killed(c, url):
    while c.call(0, "GET", url + "/flows/0/0?anywhere=true")[0] == 200:
        pass


with Site(4) as c:
    c.found(limits(host_timeout_ms=6000), only=[1, 2, 3])
    disk = Image(c.dir + "/image", c.home(0) + "/b", 2048)
    c.start_on("a", "b/d")
    c.settled()
    urls = [c.save(1, 2, 30000)[0] for _ in range(10)]
    for url in urls * 3:
        threading.Thread(target=read_until_killed, args=(c, url)).start()
    time.sleep(2)
    c.kill(0)
    if not CONTROL:
        disk.detach()
    c.start(0)
    time.sleep(6)
    if not CONTROL:
        disk.mount()
    time.sleep(6)
    for url in urls:
        assert c.call(1, "DELETE", url)[0] == 200
    time.sleep(15)
    ended = c.command(0, "drain", "--move", "--wait", seconds=20)
    left = c.call(0, "GET", "/v1/coflows")[1]
    c.kill(0)
    disk.detach()
finish(
    ended and not left,
    f"{len(left)} coflows stay: {left[:1]}; the drain {'ended' if ended else 'has not ended in 20 s'}",
)
