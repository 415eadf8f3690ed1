#!/usr/bin/env python3
# Upgrades from c847ee3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

No fault. All hosts but host 0 still run 0.3.0 ($TAGFLOW_OLD; with `--control` none does). A cluster of two grows to six, and host 0 takes up the list 8 s before the others, so it is the first to leave the old one. It is
drained, and stopped once that says that it can be removed. Every coflow must still answer. The previous list counts for 20 s here."""

import os
import sys

from growth import drain_the_first_to_reload
from rig import BINARY

drain_the_first_to_reload(
    BINARY if "--control" in sys.argv else os.environ["TAGFLOW_OLD"]
)
