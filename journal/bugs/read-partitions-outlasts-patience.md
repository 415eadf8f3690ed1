# `read --partitions` waited four minutes for a dead daemon

**Found by** the tester of the Python client.

**How it showed.** The manual says 60 s.

**Cause.** It made four attempts, and each had the whole patience.

**Fix.** It tries again only after a read that had begun.

**Test.** `python/read_partitions_command_outlasts_patience.py`.
