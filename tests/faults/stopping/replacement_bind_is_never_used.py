#!/usr/bin/env python3
# Mechanism: the store's files
"""A dead disk that is replaced by a bind of another disk's directory must be used. Needs root."""

import os
import sys

script = os.path.join(
    os.path.dirname(__file__), "replacement_subvolume_is_never_used.py"
)
os.execv(sys.executable, [sys.executable, script, "--bind"])
