#!/usr/bin/env python3
# Mechanism: the store's files
"""The case of restored_disk_loses_compacted_flows.py in which the start that has the backup also has a new disk."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--added"]
runpy.run_path(str(Path(__file__).with_name("restored_disk_loses_compacted_flows.py")))
