#!/usr/bin/env python3
# Needs a quiet machine
"""The case of exchange_fails_if_lost_host_returns_empty.py in which the host does not wait for the shuffle."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--on-time")
runpy.run_path(
    str(Path(__file__).with_name("exchange_fails_if_lost_host_returns_empty.py"))
)
