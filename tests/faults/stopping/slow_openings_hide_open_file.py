#!/usr/bin/env python3
"""The case of declared_crcs_hide_open_file.py in which no CRC is declared. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--plain"]
runpy.run_path(str(Path(__file__).with_name("declared_crcs_hide_open_file.py")))
