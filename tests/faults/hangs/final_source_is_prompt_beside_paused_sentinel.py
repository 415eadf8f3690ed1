#!/usr/bin/env python3
# Needs a quiet machine
"""The case of paused_sentinel_stalls_other_sources.py in which the `final` file has 3 s."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--timed")
runpy.run_path(str(Path(__file__).with_name("paused_sentinel_stalls_other_sources.py")))
