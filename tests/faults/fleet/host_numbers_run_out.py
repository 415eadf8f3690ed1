#!/usr/bin/env python3
"""Six hosts run, and the newest has the last number of 16 bits. More must be able to join, under unused numbers, and serve.

The protocol's tests make 70,000 joins."""

import socket

from pool import Pool
from rig import bind_below_ephemeral, finish

HOSTS = range(65529, 65535)
NEW = [65535, 65536, 65537]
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
    numbers = [c.join(name, HOSTS[0]) for name in NEW]
    pairs = zip([HOSTS[-1], *numbers], [*numbers, HOSTS[0]])
    reads = [c.check(to, *c.save(sender, to, 10_000)) for sender, to in pairs]
    c.kill(NEW[2])
    c.start(NEW[2])
    reads.append(c.check(NEW[2], *c.save(NEW[1], NEW[2], 10_000)))
finish(
    reads == ["ok"] * 5 and numbers == NEW,
    "the next hosts are %s, and reads give %s" % (numbers, reads),
)
