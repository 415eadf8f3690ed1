# A Dask test could kill a daemon that had nothing left to serve

**Found by** CI, once, on a busy machine.

**How it showed.** `test_readers_go_on_without_a_daemon_that_stays_away` got the right rows, but no fallback.

**Cause,** by reading. The fault waits for any worker's first reducer. Nothing kept the worker on the killed host from reading all its partitions before that.

**Fix.** That worker's reads after its first wait until its daemon is dead. The assertions are the same. It passed 12 runs of 12.
