# A Dask query hung if its workers' daemons were in two clusters

**Found by** the tester of the clients.

**How it showed.** A reader waited for ever.

**Cause.** It opened the coflow anew in its own cluster, and waited for that to complete.

**Fix.** After the barrier, a coflow that is not complete makes the run fall back.

**Test.** `python/dask_hangs_if_daemons_are_in_two_clusters.py`.
