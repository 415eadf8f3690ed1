#!/usr/bin/env python3
"""The case of open_spill_fails_with_no_fault.py in which the sender is sure to be slow."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--slow")
runpy.run_path(str(Path(__file__).with_name("open_spill_fails_with_no_fault.py")))
