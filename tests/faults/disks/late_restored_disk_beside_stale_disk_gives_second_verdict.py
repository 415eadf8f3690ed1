#!/usr/bin/env python3
"""The case of lone_restored_disk_beside_stale_disk_gives_second_verdict.py in which the restored disk is mounted late."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--late")
name = "lone_restored_disk_beside_stale_disk_gives_second_verdict.py"
runpy.run_path(str(Path(__file__).with_name(name)))
