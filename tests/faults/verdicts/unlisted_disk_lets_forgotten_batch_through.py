#!/usr/bin/env python3
"""The case of given_up_disk_lets_forgotten_batch_through.py in which the dead disk leaves `storage.dir` before any start misses it."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unlist")
runpy.run_path(
    str(Path(__file__).with_name("given_up_disk_lets_forgotten_batch_through.py"))
)
