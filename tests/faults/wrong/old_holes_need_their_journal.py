#!/usr/bin/env python3
# Expected to fail
# Shows assumption A6
# Mechanism: the store's files
# Upgrades from c847ee3
"""Flows that 0.3.0 has punched around or compacted should be read without the journal, as later ones are."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "old_holes_hide_flows.py")
os.execv(sys.executable, [sys.executable, script, "--at-once", "--for-good"])
