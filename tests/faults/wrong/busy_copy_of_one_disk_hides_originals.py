#!/usr/bin/env python3
"""The case of copy_of_one_disk_hides_originals.py in which the copies have recorded more than the originals."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--busy")
runpy.run_path(str(Path(__file__).with_name("copy_of_one_disk_hides_originals.py")))
