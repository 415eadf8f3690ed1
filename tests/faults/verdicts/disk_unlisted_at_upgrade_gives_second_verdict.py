#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""The case of unlisted_disk_lets_forgotten_batch_through.py in which the restart is the upgrade from 0.5.0."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--upgrade", "--unlist"]
runpy.run_path(
    str(Path(__file__).with_name("given_up_disk_lets_forgotten_batch_through.py"))
)
