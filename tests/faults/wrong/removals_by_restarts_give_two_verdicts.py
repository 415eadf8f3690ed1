#!/usr/bin/env python3
"""Removals that hosts take up by restarts must give no coflow two verdicts."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "removals_alone_give_two_verdicts.py")
os.execv(sys.executable, [sys.executable, script, "--restarts", *sys.argv[1:]])
