#!/usr/bin/env python3
# Upgrades from 495d06da
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A file is submitted while its sender is down for its upgrade. A directory is then bound over the file's, or its root is
swapped and gets a marker file. Both coflows must fail. It needs root and tests/faults/isolate."""

from rig import Cluster, finish
from rigs.field import own_mounts
from rigs.operating import sh
from rigs.upgrading import miss_call_during_upgrade

own_mounts()
got = []
for change in "mount --bind next/a in/a", "mv in was; mv next in; touch in/_SUCCESS":
    with Cluster(4) as c:
        path = c.file("a/part", b"one" * 1000)
        c.file("../next/a/part", b"two" * 1000)
        got.append(miss_call_during_upgrade(c, path, change))
        sh(f"umount --quiet --lazy {c.root}/a || true")
finish(set(got) == {("source_missing",) * 2}, f"the coflows and their reads give {got}")
