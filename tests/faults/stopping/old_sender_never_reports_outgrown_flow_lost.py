#!/usr/bin/env python3
# Expected to fail
# Upgrades from c847ee3
"""The case of old_sender_never_sends_mended_source.py that wants `data_lost` while the source is wrong."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--lost"]
runpy.run_path(str(Path(__file__).with_name("old_sender_never_sends_mended_source.py")))
