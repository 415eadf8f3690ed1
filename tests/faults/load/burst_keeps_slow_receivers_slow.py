#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""The case of repeats_and_detours_keep_slow_hosts_slow.py in which the slow hosts receive."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--receivers")
name = "repeats_and_detours_keep_slow_hosts_slow.py"
runpy.run_path(str(Path(__file__).with_name(name)))
