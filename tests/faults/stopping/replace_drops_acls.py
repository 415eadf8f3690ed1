#!/usr/bin/env python3
"""What `init` and `rekey` write "keeps its mode": whoever could read a file still can, and nobody else.

An ACL lets one user read a host's key and configuration, and the host list. A host is added, and keys are replaced."""

import os
import struct
import subprocess

from rig import BINARY, Cluster, finish

NAME, ANY = "system.posix_acl_access", 0xFFFFFFFF
OWNER, USER, GROUP, MASK, OTHER = 1, 2, 4, 16, 32
ENTRIES = (
    (OWNER, 6, ANY),
    (USER, 4, 1234),
    (GROUP, 0, ANY),
    (MASK, 4, ANY),
    (OTHER, 0, ANY),
)
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in ENTRIES)

with Cluster(2) as c:
    c.boot()
    c.kill(1)
    paths = [
        c.home(1) + "/" + name for name in ("host.key", "tagflow.toml", "../hosts.txt")
    ]
    for path in paths:
        os.setxattr(path, NAME, ACL)
    open(c.dir + "/addresses", "a").write("127.0.0.1:9\n")
    add = ["init", c.dir + "/addresses", "--root", c.root]
    for words in add, ["rekey", "add"], ["rekey", "switch"]:
        line = [BINARY, *words, "--dir", c.dir + "/c"]
        subprocess.run(line, check=True, capture_output=True)
    changed = [
        os.path.basename(path)
        for path in paths
        if NAME not in os.listxattr(path) or os.getxattr(path, NAME) != ACL
    ]
finish(not changed, "these files have lost their ACL: %s" % changed)
