#!/usr/bin/env python3
"""The case of restored_keeper_beside_late_disk_gives_second_verdict.py in which the disk has lost its journal, and was not restored."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-journal")
name = "restored_keeper_beside_late_disk_gives_second_verdict.py"
runpy.run_path(str(Path(__file__).with_name(name)))
