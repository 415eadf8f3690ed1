#!/usr/bin/env python3
"""Has the released daemons write `format-4.tar.gz`, which `store/upgrades.rs` describes. It is never written again.

TMPDIR=$(mktemp -d) PYTHONPATH=tests/faults tests/faults/isolate crates/store/tests/disks/write_format_4.py
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

import rig
from rigs.second_disk import SecondDisk

with tempfile.TemporaryDirectory() as out:
    for release, commit in ("0.5.0", "2b4d0621"), ("0.6.0", "495d06da"):
        built = subprocess.check_output(["tests/faults/release", commit], text=True)
        rig.BINARY = built.strip()
        with SecondDisk(1) as c:
            c.found(only=[])
            c.start_with(0, "abc")
            assert c.settled()
            assert c.command(0, "disk", "remove", c.home(0) + "/c/d")
            c.save(0, 0, 300)
            c.stop(0)
            for name in "abc":
                shutil.copytree(f"{c.home(0)}/{name}/d", f"{out}/{release}-{name}")
            shutil.copytree(c.home(0) + "/state", f"{out}/{release}-state")
    archive = Path(__file__).with_name("format-4.tar.gz")
    subprocess.run(["tar", "-czf", archive, "-C", out, "."], check=True)
