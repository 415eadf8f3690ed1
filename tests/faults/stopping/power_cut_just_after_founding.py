#!/usr/bin/env python3
# Expected to fail
# Shows by chance
"""The power is cut as soon as the founders say that they have caught up."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--at-once")
runpy.run_path(Path(__file__).with_name("nine_hosts_take_coflows_after_power_cut.py"))
