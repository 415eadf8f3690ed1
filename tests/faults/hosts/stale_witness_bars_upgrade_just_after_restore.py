#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""The case of stale_witness_bars_second_upgrade.py that does not wait for a write of the root."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--at-once")
runpy.run_path(str(Path(__file__).with_name("stale_witness_bars_second_upgrade.py")))
