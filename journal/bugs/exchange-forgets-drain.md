# An Exchange's tasks each forget a drain

**Found by** the third tester of the connectors.

**How it showed.** A shuffle failed with `draining` when a drained host restarted. After a passing drain, a read gave `host_lost` though every source was there.

**Cause,** by reading. Our fix goes round a draining host only in one task's pickled copy. So a partition can be split over two hosts, and `_refetch._has` takes one piece for all of it.

**Fix.** None has been tried yet.

**Tests.** `exchange_fails_as_drained_host_restarts.py` and `exchange_split_partition_is_not_refetched.py`, which are expected to fail.
