#!/usr/bin/env python3
"""A removed directory must not vouch for a restored disk that is mounted late, or a later coflow is denied."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--late")
runpy.run_path(Path(__file__).with_name("removed_disk_hides_restore.py"))
