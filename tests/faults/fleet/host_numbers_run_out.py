#!/usr/bin/env python3
"""Six hosts run, and the newest has the last number. One more must be able to join, under any free one, and serve.

The protocol's tests take the numbers all the way round."""

import socket

from pool import Pool
from rig import bind_below_ephemeral, finish

HOSTS = range(65529, 65535)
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
    number = c.join(0, HOSTS[0])
    read = c.check(0, *c.save(HOSTS[-1], number, 10_000))
finish(read == "ok", "the next host is %d, and a read there gives %s" % (number, read))
