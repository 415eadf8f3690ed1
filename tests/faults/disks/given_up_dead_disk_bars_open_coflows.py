#!/usr/bin/env python3
"""A disk that died and was given up in one boot counts as a lost journal, for a third that was away."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--dead")
runpy.run_path(Path(__file__).with_name("removed_disk_bars_open_coflows.py"))
