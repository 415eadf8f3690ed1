# An executor was given back while a task read its files

**Found by** the tester of the Spark connector.

**How it showed.** With dynamic allocation, two executors on a host and one slow reducer, there was a fetch failure with no fault. Spark 3.5 aborted the job, whose stage was indeterminate.

**Cause.** Blocks on the reader's host, and those that had fallen back, went to Spark's fetcher with no way back to their deposits.

**Fix.** `StockBlocks` notes which blocks the fetcher has given. If it fails on an executor whose remaining blocks are all kept, the failure is taken back and the rest come from the deposits. Holding the executor for as long as a stage reads would have left a race with a job that starts as it goes.

**Cost.** A fetch from a remote executor that has gone first uses up Spark's own retries.

**Tests.** `clients/spark/ordeals neighbour_is_given_back`.
