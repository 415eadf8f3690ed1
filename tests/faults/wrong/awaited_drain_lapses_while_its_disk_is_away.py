#!/usr/bin/env python3
"""A host that was told that it may stop saves no flow after a start on only an empty disk."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--wait")
runpy.run_path(Path(__file__).with_name("plain_drain_lapses_while_its_disk_is_away.py"))
