#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: an unfinished coflow resumes if the old release has logged its sources' sums.

A sender with 0.6.0 opens a source on tmpfs, which is read once, and is then upgraded. The file never changes. It needs
root and tests/faults/isolate."""

from pathlib import Path

from rig import Cluster, finish
from rigs.field import own_mounts, run
from rigs.upgrading import upgrade_sender

own_mounts()
with Cluster(4) as c:
    run("mount", "-t", "tmpfs", "none", c.root)
    # The read stands for the sender's own, which comes only once a receiver asks.
    got = upgrade_sender(c, Path(c.root, "out/part").read_bytes)
    run("umount", "--lazy", c.root)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
