#!/usr/bin/env python3
# Mechanism: the store's files
"""The case of restored_disk_loses_compacted_flows.py in which the host runs on an empty replacement before the backup is put there."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--empty"]
runpy.run_path(str(Path(__file__).with_name("restored_disk_loses_compacted_flows.py")))
