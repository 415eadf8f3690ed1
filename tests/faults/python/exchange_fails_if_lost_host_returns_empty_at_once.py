#!/usr/bin/env python3
# Expected to fail
"""The case of exchange_fails_if_lost_host_returns_empty.py in which the host is back before anything has worked round it."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--at-once")
runpy.run_path(
    str(Path(__file__).with_name("exchange_fails_if_lost_host_returns_empty.py"))
)
