#!/usr/bin/env python3
# Upgrades from b0b15fdf
"""docs/upgrades.md: a cluster that was stopped while its host list changed comes through the upgrade.

Three hosts of 0.4.0 hold complete coflows. Six are added: hosts 0 and 1 reload, and three of the new ones start. All are
then killed. Host 2 starts under this release with its old list, and only later gets the new one."""

import os
import re
import socket
import time

import rig
from pool import Pool, limits, until

NEW = rig.BINARY


def states(host):
    return {c.outcome(host, url, 0) for url, _ in saved}


with Pool(3) as c:
    rig.BINARY = os.environ["TAGFLOW_OLD"]
    c.boot(limits(call_timeout_ms=1000))
    saved = [c.save(0, 1, 1_000) for _ in range(8)]
    with open(c.dir + "/c/hosts.txt") as new, open(c.dir + "/old.txt", "w") as old:
        old.write(new.read())
    with open(c.dir + "/addresses", "a") as out:
        for _ in range(6):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                rig.bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    c.init()
    assert all(c.call(host, "POST", "/v1/host/reload")[0] < 300 for host in (0, 1))
    for host in 3, 4, 5:
        c.start(host)
    time.sleep(0.5)
    for host in range(6):
        c.kill(host)

    rig.BINARY, config = NEW, c.home(2) + "/tagflow.toml"
    right = open(config).read()
    stale = re.sub(r"(?m)^hosts_file = .*", f"hosts_file = '{c.dir}/old.txt'", right)
    open(config, "w").write(stale)
    for host in range(9):
        c.start(host)
    early = states(0) | states(2)
    c.kill(2)
    open(config, "w").write(right)
    c.start(2)
    hosts = range(9)
    ended = until(
        lambda: (
            not any(c.call(it, "GET", "/v1/host")[1]["handovers_left"] for it in hosts)
        ),
        90,
    )
    late, reads = states(8), {c.check(1, *it) for it in saved}
rig.finish(
    early <= {"unavailable", "complete"}
    and ended
    and (late, reads) == ({"complete"}, {"ok"}),
    f"with the stale list, coflows are {early}. The upgrade ends: {ended}. Then they are {late}, and reads give {reads}",
)
