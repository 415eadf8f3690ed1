#!/usr/bin/env python3
"""A file on tmpfs is submitted while its sender is paused. After the answer a program changes it through a map, which
moves no time. The coflow should fail, and completes with the later bytes. It needs root."""

from rigs.later_map import map_after_missed_call

map_after_missed_call(flags=0)
