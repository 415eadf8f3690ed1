#!/usr/bin/env python3
"""Host 3's key is replaced, and the chain has that. Host 0 still has the old hosts.txt, and restarts while it is cut off.

It must not give a session to a machine with the old key, and a coflow from it to host 3 must then complete.
"""

import shutil
import time

from addressed import Site, heal
from machines import cut, run
from rig import BINARY, finish

with Site(4) as c:
    c.found(only=[])
    shutil.copytree(c.home(3), c.home(9), ignore=lambda *_: ["founder"])
    for stale in 0, 9:
        c.edit(stale, lambda text: text.replace("../hosts.txt", "hosts.txt"))
        shutil.copy(c.dir + "/c/hosts.txt", c.home(stale))
    for host in range(4):
        c.start(host)
    for step in "add", "switch", "finish":
        run(BINARY, "rekey", step, "--dir", c.dir + "/c", "--hosts", "3")
        for host in 1, 2, 3:
            assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    assert c.settled()
    c.stop(0)
    c.stop(3)
    cut([0, 3], [1, 2])
    c.spawn(9)
    c.start(0)
    time.sleep(3)
    leaked = c.info(9)["epoch"]
    c.kill(9)
    heal()
    c.start(3)
    url = c.submit(1, {"flows": [{"from": 0, "to": 3, "path": c.file("a", b"x")}]})[0]
    end = c.outcome(1, url, 25)
finish(
    (leaked, end) == (0, "complete"),
    f"the old key got epoch {leaked}, and the coflow is {end}",
)
