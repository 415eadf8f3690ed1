#!/usr/bin/env python3
# Expected to fail
# Shows by chance
# Upgrades from 2b4d0621
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A sender with 0.5.0 opens a source, and stops for its upgrade. The source's directory is swapped for another, which gets a
marker file. The coflow should fail, and completes with the other directory's bytes."""

from rig import Cluster, finish
from rigs.operating import sh
from rigs.upgrading import upgrade_sender

with Cluster(4) as c:
    c.file("next/part", b"two" * 1000)
    swap = f"set -e; cd {c.root}; mv out was; mv next out; touch out/_SUCCESS"
    got = upgrade_sender(c, lambda: sh(swap))
finish(got == ("source_changed",) * 2, f"the coflow and its read give {got}")
