#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A sender with 0.5.0 opens a source, and stops for its upgrade. The source's directory is swapped for another, which gets a
marker file. The coflow must fail, since no sum was recorded."""

from rig import Cluster, finish
from rigs.operating import sh
from rigs.upgrading import upgrade_sender

with Cluster(4) as c:
    c.file("next/part", b"two" * 1000)
    swap = f"set -e; cd {c.root}; mv out was; mv next out; touch out/_SUCCESS"
    got = upgrade_sender(c, lambda: sh(swap))
finish(got == ("source_missing",) * 2, f"the coflow and its read give {got}")
