#!/usr/bin/env python3
# Expected to fail
"""A removed host should not pass for the cluster even if no other seed answers."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "removed_seed_poses_as_cluster.py")
os.execv(sys.executable, [sys.executable, script, "--alone"])
