#!/usr/bin/env python3
"""The case of file_system_without_leases_hides_writer.py in which the writer also appends, past an extent that has a length. It needs root."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--ramfs", "--paused", "--appends"]
runpy.run_path(str(Path(__file__).with_name("overlay_source_is_sent_half_written.py")))
