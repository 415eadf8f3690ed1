# A late disk keeps a released second copy (open)

**Found by** the tester who checked the last record against the promises, in two runs under load. 0.5.0 has it too.

**How it shows.** A holder is killed while its other disk's journal lags, and starts with the newer disk late. The coflow is released meanwhile. The copy's bytes stay under a new ID until an operator releases that.

**Cause,** by reading. The host has only the copy's own ticket, which the keepers' tombstones do not know, so it adopts the flows.

**No fix was tried.** It costs only space, and a hasty rule for deleting could cost data.

**Test.** `late_disk_keeps_released_second_copy.py` is expected to fail.
