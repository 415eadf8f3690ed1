#!/usr/bin/env python3
"""clients/python/README.md, of a map's files: "Other users cannot list them, or guess their names."

Another user makes a shuffle's directory before its writer does, or a link in its place. No map may be written there.
"""

import os
from pathlib import Path

from tagflow import Client, Exchange

from rig import Cluster, finish

OTHER = 1002


def is_refused(plant):
    shuffle = Exchange(1, 1, client=client)
    plant(name := Path(c.root, f"tagflow.{shuffle.coflow}{usual.suffix}"))
    os.chown(name, OTHER, OTHER, follow_symlinks=False)
    try:
        shuffle.write(0, [b"secret"])
    except PermissionError:
        return not os.listdir(name)
    return False


with Cluster(1) as c:
    c.boot()
    client = Client(c.home(0) + "/api.sock")
    first = Exchange(1, 1, client=client)
    first.write(0, [b"piece"])
    [usual] = Path(c.root).glob("tagflow.*")
    os.mkdir(public := c.root + "/public")
    got = [is_refused(it) for it in (Path.mkdir, lambda name: name.symlink_to(public))]
finish(all(got), f"another's directory and link were refused: {got}")
