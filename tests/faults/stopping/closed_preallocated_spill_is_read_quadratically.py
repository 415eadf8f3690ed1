#!/usr/bin/env python3
"""The case of preallocated_spill_is_read_quadratically.py in which the file is closed before each call."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--closed", "50"]
runpy.run_path(
    str(Path(__file__).with_name("preallocated_spill_is_read_quadratically.py"))
)
