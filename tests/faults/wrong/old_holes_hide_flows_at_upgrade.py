#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""Flows that 0.3.0 has punched around or compacted are kept if the journal is lost in the stop for the upgrade, in case it is found."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "old_holes_hide_flows.py")
os.execv(sys.executable, [sys.executable, script, "--at-once"])
