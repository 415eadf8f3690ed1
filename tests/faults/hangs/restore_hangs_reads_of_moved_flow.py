#!/usr/bin/env python3
"""B17, B18, D35, F23: a complete coflow's flow can be read until its release, and a read ends.

Three stable hosts are backed up. A transient receiver then runs `drain --move --wait` and `drain --cancel`, which moves a
complete flow to another transient host. The stable hosts are restored and accepted, while the transient ones run on.
Expected: the flow can be read. Came: the old receiver stays `copying`, and reads there and with `anywhere` get no answer.

`--reroute` moves it by a reroute. `--control` moves nothing. `--long` waits 160 s for each read. `--source` keeps the source.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit
from rigs.operating import Site, sh


def reads(seconds):
    one = lambda host: read(c, host, url, 0, data, anywhere=host == 0, timeout=seconds)
    return list(pool.map(one, [0, 3]))


with Site(3) as c, ThreadPoolExecutor(2) as pool:
    c.boot(limits(host_timeout_ms=8000))
    assert [c.join(it, 0, transient=True) for it in (3, 4)] == [3, 4]
    url, data, paths = submit(c, [(0, 3)])
    if "--source" not in sys.argv:
        os.unlink(paths[0])
    time.sleep(2)
    for host in range(3):
        sh(f"cd {c.home(host)}; cp -a data backup")
        # So the flow goes to host 4, and not to a disk that is restored.
        c.must(host, "drain")
    if "--reroute" in sys.argv:
        c.call(0, "PUT", url + "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
    elif not CONTROL:
        c.must(3, "drain", "--move", "--wait"), c.must(3, "drain", "--cancel")
    assert CONTROL or until(lambda: holders(c, url) == {4: "whole"}, 10)
    time.sleep(1)

    for host in range(3):
        c.stop(host)
        sh(f"cd {c.home(host)}; rm -r data; mv backup data")
    c.restore()
    for host in range(3):
        c.start(host)
    assert c.settles()
    time.sleep(20)
    got, states = reads(160 if "--long" in sys.argv else 40), holders(c, url)
    for host in 4, 3:
        c.stop(host), c.start(host)
        print(f"after a restart of host {host}:", reads(10))
finish(
    got == ["ok", "ok"],
    f"with `anywhere` and at the receiver, reads give {got}. Holders: {states}",
)
