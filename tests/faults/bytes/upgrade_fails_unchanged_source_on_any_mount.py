#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""docs/upgrades.md: an unfinished coflow resumes if its manifest declares `crc32c`.

A synced file on a mounted volume is submitted after its sender has stopped for the upgrade from 0.5.0. Nothing is written,
renamed or mounted. It needs tests/faults/isolate, which mounts $TMPDIR.
"""

import os

import rig
from rigs.upgrading import miss_call_during_upgrade

with rig.Cluster(4) as c:
    path = c.file("part", b"123456789")
    with open(path) as file:
        os.fsync(file)
    got = miss_call_during_upgrade(c, path, "true", crc32c=0xE3069283)
rig.finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
