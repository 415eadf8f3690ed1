#!/usr/bin/env python3
"""The case of late_disks_copy_holds_leave.py in which the coflow is complete, and has lost another flow for good."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--complete")
runpy.run_path(str(Path(__file__).with_name("late_disks_copy_holds_leave.py")))
