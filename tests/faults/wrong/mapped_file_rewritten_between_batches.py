#!/usr/bin/env python3
"""The case of open_file_rewritten_between_batches.py with stores to dirty pages, which move no time."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--mapped")
runpy.run_path(str(Path(__file__).with_name("open_file_rewritten_between_batches.py")))
