#!/usr/bin/env python3
# Takes minutes
"""A drain outlasts a start on only a disk that was off the list when it began."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unlisted")
runpy.run_path(Path(__file__).with_name("late_disk_ends_drain.py"))
