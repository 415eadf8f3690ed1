#!/usr/bin/env python3
# Expected to fail
# Upgrades from c847ee3
"""The case of appended_spill_fails_when_call_is_missed.py with no fault, and a steward of 0.3.0. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--old")
runpy.run_path(
    str(Path(__file__).with_name("appended_spill_fails_when_call_is_missed.py"))
)
