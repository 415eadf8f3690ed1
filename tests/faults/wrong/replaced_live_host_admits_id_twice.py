#!/usr/bin/env python3
"""A replacement that never hears a host with the old list must not admit an ID that the old machine can admit with that host."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "replaced_live_host_votes_twice.py")
os.execv(sys.executable, [sys.executable, script, "--apart", "--new-id", "--restart"])
