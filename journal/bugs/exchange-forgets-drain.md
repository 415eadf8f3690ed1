# An Exchange's tasks each forget a drain

**Found by** the third tester of the connectors.

**How it showed.** A shuffle failed with `draining` when a drained host restarted. After a passing drain, a read gave `host_lost` though every source was there.

**Cause,** by reading. Our fix goes round a draining host only in one task's pickled copy. So a partition can be split over two hosts, and `_refetch._has` takes one piece for all of it.
And a stopped host cannot refuse a trial, so the next task named it, and it refused that batch once it was back.

**Fix.** A map names a host that has no part in the shuffle only if that host has answered its trial. A reader counts the pieces that living hosts have, and has the partition sent again unless there is one for each map.

The next tester found that this dealt a paused host's partitions to receivers with no room. That is open, since [our trials for room did more harm](exchange-room-trials-take-room.md).

**Cost.** Each process waits once, for about 1.5 s, for a silent host's trial, and then leaves that host out unless another process has given it a part.

**Tests.** `python/exchange_fails_as_drained_host_restarts.py` and `python/exchange_split_partition_is_not_refetched.py`.
