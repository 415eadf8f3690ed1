#!/usr/bin/env python3
"""A sealed datagram names only the low 16 bits of its hosts' numbers. Six hosts all have the same ones.

Shuffles with two copies must be read right on every host, after restarts and after the loss of disks."""

import shutil
import socket

from holders import Stage
from pool import Pool, until
from rig import bind_below_ephemeral, finish

HOSTS = [high << 16 for high in (0, 1, 2, 3, 0x4000, 0xFFFF)]
with Pool(0) as c:
    with open(c.dir + "/addresses", "w") as out:
        for host in HOSTS:
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("%d 127.0.0.1:%d\n" % (host, probe.getsockname()[1]))
    c.init()
    for host in HOSTS:
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read().replace("realtime = true", "realtime = false")
        open(path, "w").write(text)
        c.start(host)
    stages, reads = [Stage(c, HOSTS, HOSTS, 2)], set()
    for host, is_wiped in zip(HOSTS[:2] * 2, [False, False, True, True]):
        c.kill(host)
        if is_wiped:
            shutil.rmtree(c.home(host) + "/data")
        c.start(host)
        stages.append(Stage(c, HOSTS, HOSTS, 2))
        reads |= {stage.read_all(reader) for stage in stages for reader in HOSTS}
        assert until(lambda: not any(stage.at_risk() for stage in stages), 40)
    holders = {len(hosts) for stage in stages for hosts in stage.readable()}
finish(
    reads == {"ok"} and min(holders) >= 2,
    f"reads give {reads}, and flows have {holders} holders",
)
