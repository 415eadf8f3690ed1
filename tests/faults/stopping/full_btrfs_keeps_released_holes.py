#!/usr/bin/env python3
# Mechanism: the store's files
# Expected to fail
"""storage.md: shared segments are "punched out within about 5 s".

A lone host saves four flows of 8 MiB on Btrfs, which another program then fills. The first three are released, and each segment has bytes of the last.
Their space must be freed. `--control` does not fill the disk, and `--no-restart` leaves out the restart.
"""

import glob
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish


def run(command):
    subprocess.run(command, shell=True, capture_output=True, check=False)


def held(seconds):
    end = time.time() + seconds
    while True:
        try:
            mib = (
                sum(os.stat(it).st_blocks for it in glob.glob(d + "/d/segment-[0-9]*"))
                >> 11
            )
        except FileNotFoundError:
            continue
        if mib < 20 or time.time() > end:
            return mib
        time.sleep(0.3)


# It shows in about one try of six.
for _ in range(40):
    with Cluster(1) as c:
        d = c.dir + "/m"
        run(
            f"truncate -s 300M {d}.img; mkfs.btrfs -q --mixed {d}.img; mount --mkdir -o loop {d}.img {d}"
        )
        assert os.path.ismount(d)
        c.boot(lambda _, text, d=d: text.replace('dir = "data"', f'dir = "{d}/d"'))
        flows = [c.save(0, 0, 8 * MIB) for _ in range(4)]
        time.sleep(1.5)
        restarts = "--no-restart" not in sys.argv
        if restarts:
            c.stop(0)
        for n, size in enumerate(
            [] if "--control" in sys.argv else ["1M", "4k", "4k", "4k"]
        ):
            run(f"dd if=/dev/zero of={d}/f{n} bs={size}; sync -f {d}")
        if restarts:
            c.start(0)
        answers = [c.call(0, "DELETE", url)[0] for url, _ in flows[:3]]
        full = later = held(12)
        if full >= 20:
            run(f"rm {d}/f?; sync -f {d}")
            later = held(10)
        c.kill(0)
        run(f"umount --lazy {d}")
    if full >= 20:
        break
finish(
    full < 20,
    f"releases {answers} leave {full} MiB for 8 live ones, and {later} once the disk has room",
)
