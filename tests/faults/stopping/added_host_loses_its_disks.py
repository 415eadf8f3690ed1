#!/usr/bin/env python3
"""Run again with more addresses, `init` writes the new hosts "with every setting and tenant of the last old one".

The installed hosts have two data disks, and their files spell the host list's path in full, as /etc/tagflow/hosts.txt. The added host must
have those disks too, or `init` must at least say that it has not. With --control the path is left as `init` wrote it. No daemon is needed."""

import re
import subprocess
import sys

from rig import BINARY, Cluster, finish

DISKS = '["/mnt/a/tagflow", "/mnt/b/tagflow"]'
with Cluster(0) as c:

    def init(count):
        with open(c.dir + "/addresses", "w") as out:
            out.writelines("127.0.0.%d\n" % (1 + host) for host in range(count))
        command = [
            BINARY,
            "init",
            c.dir + "/addresses",
            "--dir",
            c.dir + "/c",
            "--root",
            c.root,
        ]
        return subprocess.run(
            command, check=True, capture_output=True, text=True
        ).stderr

    init(3)
    for host in range(3):
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read().replace('dir = "/var/lib/tagflow"', "dir = " + DISKS)
        if "--control" not in sys.argv:
            text = text.replace('"hosts.txt"', '"/etc/tagflow/hosts.txt"')
        with open(path, "w") as out:
            out.write(text)
    warned = init(4)
    disks = re.search(r"(?m)^dir = (.*)", open(c.home(3) + "/tagflow.toml").read())[1]
finish(
    disks == DISKS or "storage.dir" in warned,
    "the added host has storage.dir = %s, and init warned %r" % (disks, warned),
)
