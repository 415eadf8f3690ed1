#!/usr/bin/env python3
"""The case of block_clones_outvote_paused_originals.py in which the whole machines are cloned."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--whole")
runpy.run_path(
    str(Path(__file__).with_name("block_clones_outvote_paused_originals.py"))
)
