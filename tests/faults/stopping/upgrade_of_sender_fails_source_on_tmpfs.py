#!/usr/bin/env python3
# Expected to fail
# Shows by chance
# Upgrades from 2b4d0621
"""Promise (docs/upgrades.md): upgrades go one host at a time under load.

A sender with 0.5.0 opens a source on tmpfs, which is read once, and is then upgraded. The file never changes. The coflow
should complete, and fails with `source_changed`. It needs root and tests/faults/isolate."""

from pathlib import Path

from rig import Cluster, finish
from rigs.field import own_mounts, run
from rigs.older_sender import upgrade_sender

own_mounts()
with Cluster(4) as c:
    run("mount", "-t", "tmpfs", "none", c.root)
    # The read stands for the sender's own, which comes only once a receiver asks.
    got = upgrade_sender(c, Path(c.root, "out/part").read_bytes)
    run("umount", "--lazy", c.root)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
