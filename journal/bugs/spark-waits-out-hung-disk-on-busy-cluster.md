# Spark waited a minute at a hung disk, beside a more urgent job

**Found by** tests of the clients.

**How it showed.** A job of higher priority used two healthy hosts' links half of the time. A third host's disk hung, and a query took 62 s, where it took 7.5 s without that job.

**Cause.** [The rule for hung disks](spark-waits-for-hung-disk.md) counted the patience afresh whenever one poll found any host behind another coflow.

**Fix.** Such a poll only stops the count. Saved bytes alone start it afresh.

**Limit.** If some host is behind at every poll, the coflow looks like one that waits for its turn, and the wait lasts until the daemon's own deadline.

**Test.** `clients/spark/ordeals disk_hangs_beside_urgent_job`.
