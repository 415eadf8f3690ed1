# A kept map with a damaged index made its readers loop

**Found by** the tester of the Spark connector.

**How it showed.** An index was zeroed before its map was kept. Readers asked for the same copy until their stacks overflowed, and their executors exited.

**Cause.** The disagreement with Spark's map statuses was found above the code that reports a deposit, and the rescue chose the same last copy again.

**Fix.** Every such disagreement has a code of its own, and is reported before the rescue. If the driver does not answer the report, the task fails.

**Tests.** `clients/spark/ordeals kept_index_is_damaged`.
