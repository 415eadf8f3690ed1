# Spark leaked a descriptor for each read of an executor's own pack

**Found by** tests of the clients.

**How it showed.** With 4,096 open files, tasks that made thousands of reads after `coalesce` ran out, and the job died of fetch failures.

**Cause and fix.** Those of [the executors that ran out of memory](spark-executor-out-of-memory-after-coalesce.md): a read's flows were closed only when its task ended.

**Test.** `clients/spark/ordeals few_descriptors`.
