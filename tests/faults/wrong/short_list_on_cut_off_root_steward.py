#!/usr/bin/env python3
"""The case of short_list_on_one_host_removes_others.py in which the host that is cut off is the root's steward."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--steward")
runpy.run_path(
    str(Path(__file__).with_name("short_list_on_one_host_removes_others.py"))
)
