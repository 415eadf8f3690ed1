#!/usr/bin/env python3
"""The case of overlay_hides_mapped_writer.py in which the sender misses the call, and first finds the file half-written. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--mapped", "--paused", "--missed"]
runpy.run_path(str(Path(__file__).with_name("overlay_source_is_sent_half_written.py")))
