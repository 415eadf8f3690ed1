#!/usr/bin/env python3
# Upgrades from 495d06da
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A file is submitted after its sender has stopped for the upgrade. Its directory is swapped for another, which gets a _SUCCESS.
"""

import rig
from rigs.upgrading import miss_call_during_upgrade

with rig.Cluster(4) as c:
    path = c.file("out/part", b"one" * 1000)
    c.file("next/part", b"two" * 1000)
    swap = "sleep 0.2; cd in; mv out was; mv next out; touch out/_SUCCESS"
    got = miss_call_during_upgrade(c, path, swap)
rig.finish(got == ("source_missing",) * 2, f"the coflow and its read give {got}")
