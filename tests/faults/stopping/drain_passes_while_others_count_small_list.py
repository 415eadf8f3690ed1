#!/usr/bin/env python3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

No fault. A cluster of two grows to six, and host 0 takes up the list 8 s before the others, so it is the first to leave the old one. It is
drained, and stopped once that says that it can be removed. Every coflow must still answer. The previous list counts for 20 s here."""

from growth import drain_the_first_to_reload

drain_the_first_to_reload()
