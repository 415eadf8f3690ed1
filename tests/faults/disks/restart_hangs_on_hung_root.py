#!/usr/bin/env python3
# Expected to fail
"""The daemon's restart of itself hangs while one of its roots does."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--root")
runpy.run_path(Path(__file__).with_name("restart_hangs_on_replaced_hung_disk.py"))
