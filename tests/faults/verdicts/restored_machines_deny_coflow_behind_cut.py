#!/usr/bin/env python3
# Expected to fail
# Shows assumption A1
"""The case of restored_machines_heed_calls.py in which no call arrives. journal/going-back.md says why no host can tell."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--cut")
runpy.run_path(str(Path(__file__).with_name("restored_machines_heed_calls.py")))
