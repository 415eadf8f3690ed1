# Executors ran out of memory when one task made many reads

**Found by** tests of the Spark connector.

**How it showed.** `coalesce(1)` after a shuffle of 800 maps and 20,000 partitions killed four executors of 512 MB in turn. Stock shuffle passed.

**Cause.** Each read left a listener with its task, to close its connection. That held the read's flows, with an object for every block, until the task ended. It also kept the executor's own pack open, one descriptor for each read.

**Fix.** A read closes its flows when it reaches their end or falls back, and the listener then holds nothing.

**Test.** `clients/spark/ordeals many_reads_in_a_task`, in which an executor died without the fix.
