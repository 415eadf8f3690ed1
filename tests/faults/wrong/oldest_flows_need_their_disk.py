#!/usr/bin/env python3
# Expected to fail
# Shows assumption A6
"""A flow of 0.2.0 whose disk is lost before its first read should be fetched again, as later ones are."""

import os
import sys

here = os.path.dirname(__file__)
script = os.path.join(here, "upgrade_loses_flow_with_source_intact.py")
os.execv(sys.executable, [sys.executable, script, "--for-good"])
