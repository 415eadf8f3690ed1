#!/usr/bin/env python3
"""The case of copy_that_no_host_serves_is_rescued.py in which the cluster refuses the receiver."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--joins-later")
runpy.run_path(str(Path(__file__).with_name("copy_that_no_host_serves_is_rescued.py")))
