#!/usr/bin/env python3
"""await_senders_skips_long_silent_sender.py, with the file reused straight after the answer."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--race")
runpy.run_path(
    str(Path(__file__).with_name("await_senders_skips_long_silent_sender.py"))
)
