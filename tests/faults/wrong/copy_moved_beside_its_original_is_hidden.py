#!/usr/bin/env python3
# Mechanism: the store's files
"""The case of moved_copy_hides_its_original.py in which the copy's files go to a new directory that is listed beside the original."""

import runpy
import sys
from pathlib import Path

sys.argv += ["--beside"]
runpy.run_path(str(Path(__file__).with_name("moved_copy_hides_its_original.py")))
