# A map's combine hid its changed rows

**Found by** the fourth tester of the clients, as a lead from the code.

**How it showed.** A JVM `reduceByKey` kept the first of each key's two rows, which came in any order. Its maps ran again under an iterator, and the job was not stopped.

**Cause.** The guard hashed the rows that went into the combine, in no order. The same rows in another order can combine to other values. SQL and Python combine before the writer, so they were not affected.

**Fix.** The output of a map that combines is read back and hashed.

**Cost.** Such a map reads its own file once more. A combine that depends on the order, such as a sum of doubles after a shuffle, now counts as a change.

**Tests.** The kind `combined` in `clients/spark/ordeals unseen_moves`.
