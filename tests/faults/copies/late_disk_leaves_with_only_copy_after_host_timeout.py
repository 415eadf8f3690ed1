#!/usr/bin/env python3
"""A host whose disk is late stays for its unknown flows, also once its wait for stewards has ended."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--outwait")
runpy.run_path(Path(__file__).with_name("late_disk_leaves_with_only_copy.py"))
