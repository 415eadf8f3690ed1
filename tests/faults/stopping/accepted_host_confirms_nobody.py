#!/usr/bin/env python3
"""docs/storage.md: when every host has been restored, "give one of them the present host list and end its wait. That host then confirms the others."

Four hosts are backed up, and a fifth is added. All disks are lost. The four are restored and the fifth starts empty, all with the
present list, and host 0 is accepted. Every host is up, so the coflows of the backup must answer. `--control` adds no host.
"""

import shutil
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish

with Cluster(4) as c, ThreadPoolExecutor(8) as pool:
    c.boot()
    saved = [c.save(0, 1, 1_000) for _ in range(8)]
    for host in range(4):
        c.stop(host)
    for host in range(4):
        shutil.copytree(c.home(host) + "/data", c.home(host) + "/backup")
        c.start(host)
    if "--control" not in sys.argv:
        with (
            open(c.dir + "/addresses", "a") as out,
            socket.socket(type=socket.SOCK_DGRAM) as probe,
        ):
            bind_below_ephemeral(probe)
            out.write(f"127.0.0.1:{probe.getsockname()[1]}\n")
        c.init()
        for host in range(4):
            assert c.call(host, "POST", "/v1/host/reload")[0] == 204
        c.start(4)
    time.sleep(3)
    hosts = list(c.daemons)
    for host in hosts:
        c.kill(host)
        shutil.rmtree(c.home(host) + "/data")
    for host in range(4):
        shutil.move(c.home(host) + "/backup", c.home(host) + "/data")
    for host in hosts:
        c.start(host)
    c.restore("accept")
    time.sleep(10)
    answers = set(pool.map(lambda it: c.check(1, *it), saved))
finish(answers == {"ok"}, f"after host 0 is accepted, reads give {answers}")
