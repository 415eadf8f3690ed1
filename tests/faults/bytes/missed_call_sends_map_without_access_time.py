#!/usr/bin/env python3
# Expected to fail
"""As missed_call_sends_later_mapped_bytes, but the writer opens the file with `O_NOATIME`, so no time moves at all."""

import os

from rigs.later_map import map_after_missed_call

map_after_missed_call(os.O_NOATIME)
