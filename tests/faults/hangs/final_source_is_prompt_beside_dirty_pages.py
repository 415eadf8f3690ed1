#!/usr/bin/env python3
# Needs a quiet machine
"""The case of late_opening_waits_for_others_dirty_pages.py in which the `final` file has 3 s."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--timed")
runpy.run_path(
    str(Path(__file__).with_name("late_opening_waits_for_others_dirty_pages.py"))
)
