# Reads that Spark never used kept their connections

**Found by** tests of the clients.

**How it showed.** A sort-merge join of 20 rows with a large table, in 2,000 partitions, was coalesced to one task. With 4,096 open files its executor ran out of them.

**Cause.** A read sends its batch when it is made, and holds that connection, three descriptors, until it is first used. Where the small side's partition is empty Spark never uses the other, and does not say so.
[The earlier fix](spark-leaks-descriptor-per-read.md) freed only reads that reach their end.

**Fix.** `Rationed` lets 256 reads of an executor hold connections. Past that, the one that has been idle longest closes its own. If it is used after all, it goes on as after a restart of the daemon.
To send the batch only at first use would also do, but the transfer would no longer overlap the task's local blocks, and a read that is left half-way would still leak.

**Cost.** A lock for each read call. **Limit.** A read that is left inside the executor's own pack still holds that one file until its task ends.

**Test.** The second job of `clients/spark/ordeals few_descriptors`.
