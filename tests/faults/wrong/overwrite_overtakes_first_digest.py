#!/usr/bin/env python3
"""The case of append_hides_overwrite_of_open_file.py in which the producer appends nothing."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--in-place")
runpy.run_path(str(Path(__file__).with_name("append_hides_overwrite_of_open_file.py")))
