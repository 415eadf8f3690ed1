#!/usr/bin/env python3
# Mechanism: the store's files
"""The case of backup_just_before_crash_deletes_flows.py in which the backup lacks the newest segment."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--partial")
runpy.run_path(
    str(Path(__file__).with_name("backup_just_before_crash_deletes_flows.py"))
)
