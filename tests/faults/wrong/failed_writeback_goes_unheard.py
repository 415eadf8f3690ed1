#!/usr/bin/env python3
"""The case of failed_writeback_mixes_source.py in which the sender is down, and another program is told of the error. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--restart")
runpy.run_path(str(Path(__file__).with_name("failed_writeback_mixes_source.py")))
