# A lone host that was moved off a full or read-only disk forgot every coflow

**Found by** tests of the operator's tools.

**How it showed.** After the documented move, ten complete coflows answered `not_found`.

**Cause.** A stop gave the journal its second names only where its last commit had succeeded.

**Fix.** It now tries on every disk that does not hang. A copy that is behind is as safe to carry as to start from.

A read-only disk takes no new name, so there the steps had to change: the operator copies the journal under such names, and the stop's warning points to that. A start that fails drops those names too, and needs the same step.
Second names that are there all the time would need no such step. They were not tried, as they change what `segment-*` means beside a running daemon.

**Cost.** A stop may wait a second more for each failed disk.

**Test.** `move_off_full_disk_forgets_coflows.py`, and by hand with `--read-only`.
