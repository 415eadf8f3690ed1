#!/usr/bin/env python3
# Expected to fail
"""A host that reboots fails an `Exchange`, where one that stays dead does not.

Promise (clients/python/README.md): when a host is lost before the finish, `finish` "has up to about 1,000 maps written
again". "If it raises `MapsLostError`, write those `maps` on another host and call it again".

Steps: host 3 writes a map in a directory on tmpfs, and receives a partition. It goes down, and `finish` raises
`MapsLostError`. While that map runs again, host 3 comes back with an empty tmpfs. (The maps' files are never synced, so
a power cut can lose them from a disk too.) The map is written on host 0, and `finish` is called again.
Expected: the shuffle completes.
Came: it fails with `source_missing`, since host 3 is still that map's sender.

--control leaves host 3 down.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange, MapsLostError, TagflowError


def pieces(number):
    return [b"%d %d" % (number, p) for p in range(3)]


with Cluster(5) as c:
    scratch = c.root + "/scratch"
    os.mkdir(scratch)
    mount = ["mount", "-t", "tmpfs", "none", scratch]
    subprocess.run(mount, check=True)
    c.boot()
    owner, third = (Client(c.home(host) + "/api.sock") for host in (0, 3))
    shuffle = Exchange(2, 3, hosts=[1, 2, 3], client=owner)
    there = Exchange(
        2, 3, hosts=[1, 2, 3], client=third, coflow=shuffle.coflow, directory=scratch
    )
    written = {0: shuffle.write(0, pieces(0)), 1: there.write(1, pieces(1))}
    while owner.status(shuffle.coflow).flows_saved < 6:
        time.sleep(0.1)
    c.kill(3)
    subprocess.run(["umount", scratch], check=True)
    subprocess.run(mount, check=True)
    owner.watch(shuffle.coflow, timeout=30)
    try:
        while True:
            try:
                shuffle.finish(written.values(), timeout=60)
                break
            except MapsLostError as lost:
                if "--control" not in sys.argv and 3 not in c.daemons:
                    c.start(3)
                time.sleep(4)  # the map's own work
                written |= {m: shuffle.write(m, pieces(m)) for m in lost.maps}
        got = shuffle.read(2) == [b"0 2", b"1 2"]
    except (TagflowError, TimeoutError) as error:
        got = f"{type(error).__name__}: {error}".replace(c.dir, "")
finish(got is True, f"the shuffle gives {got}")
