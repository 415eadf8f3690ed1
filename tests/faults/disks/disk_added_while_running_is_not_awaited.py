#!/usr/bin/env python3
"""A disk that is not in fstab, and is first mounted while the daemon runs, must be awaited at the next start."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unlisted")
runpy.run_path(Path(__file__).with_name("removed_directory_stands_in_for_late_disk.py"))
