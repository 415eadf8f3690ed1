#!/usr/bin/env python3
"""docs/storage.md: "disks may leave and return in any order".

A lone host gets a second disk as the manual says. At that restart its first disk is mounted late.

Expected: its coflows are back once the disk is. Came: "this host has an empty disk", whatever restart or accept follows.

--control has the first disk mounted in time.
"""

from rigs.second_disk import mount_all_late

mount_all_late(1)
