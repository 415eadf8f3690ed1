#!/usr/bin/env python3
# Expected to fail
"""A sound file fails a call that its sender missed, if its root and the root's parent have each gained an entry since.

--control leaves the parent alone.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--busy-root")
runpy.run_path(Path(__file__).with_name("missed_call_fails_sound_file.py"))
