#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A file in a bind mount is submitted while its sender is down for its upgrade, and the bind is then taken off. The coflow
must fail, since no sum was recorded. It needs root and tests/faults/isolate."""

from rig import Cluster, finish
from rigs.field import own_mounts
from rigs.operating import sh
from rigs.upgrading import miss_call_during_upgrade

own_mounts()
with Cluster(4) as c:
    path = c.file("a/part", b"two" * 1000)
    c.file("../volume/part", b"one" * 1000)
    sh(f"mount --bind {c.dir}/volume {c.root}/a")
    got = miss_call_during_upgrade(c, path, "umount in/a")
finish(got == ("source_missing",) * 2, f"the coflow and its read give {got}")
