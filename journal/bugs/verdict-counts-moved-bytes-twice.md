# A verdict had more `bytes_saved` than `bytes`

**Found by** tests of bytes, after a receiver's flow was rerouted.

**Cause.** The former receiver reported the transport's count, which includes bytes that it has given up.

**Fix.** A receiver that lacks nothing reports the lengths of its copies. The steward also forgets the progress of a host that loses flows, which may be dead.

**Tests.** `verdict_counts_moved_bytes_twice.py`, and `bytes_that_have_moved_count_once`.
