#!/usr/bin/env python3
"""The case of overlay_source_is_sent_half_written.py on ramfs, which grants no leases. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--ramfs", "--paused"]
runpy.run_path(str(Path(__file__).with_name("overlay_source_is_sent_half_written.py")))
