#!/usr/bin/env python3
# Expected to fail
"""A removed directory vouches for a restored disk that is mounted late, so one ID gets two verdicts."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--late")
runpy.run_path(Path(__file__).with_name("removed_disk_hides_restore.py"))
