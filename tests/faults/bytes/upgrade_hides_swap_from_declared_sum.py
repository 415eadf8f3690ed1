#!/usr/bin/env python3
# Upgrades from 495d06da
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

As upgrade_hides_swapped_directory.py, but the call declares the first file's `crc32c`, so only the swap can fail it.
Expected: `source_changed` and no bytes, not the `source_missing` that blames the older release.
With --control nothing is swapped, and the coflow must complete.
"""

import sys

import rig
from rigs.upgrading import miss_call_during_upgrade

CONTROL = "--control" in sys.argv
CRC32C_OF_FIRST = 0x792A4430

with rig.Cluster(4) as c:
    path = c.file("out/part", b"one" * 1000)
    c.file("next/part", b"two" * 1000)
    swap = "sleep 0.2; cd in; mv out was; mv next out; touch out/_SUCCESS"
    meanwhile = "true" if CONTROL else swap
    got = miss_call_during_upgrade(c, path, meanwhile, crc32c=CRC32C_OF_FIRST)
wanted = ("complete", "ok") if CONTROL else ("source_changed",) * 2
rig.finish(got == wanted, f"the coflow and its read give {got}")
