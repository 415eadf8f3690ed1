#!/usr/bin/env python3
"""The case of restored_coflow_hides_saved_copies.py in which only a second holder has the flow."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--copies")
runpy.run_path(str(Path(__file__).with_name("restored_coflow_hides_saved_copies.py")))
