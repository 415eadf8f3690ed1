#!/usr/bin/env python3
"""The case of unmounted_bind_passes_for_new_disk.py in which the bind is made, but its source is another bind that is not."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--nested")
runpy.run_path(str(Path(__file__).with_name("unmounted_bind_passes_for_new_disk.py")))
