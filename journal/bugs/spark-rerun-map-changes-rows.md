# A map that ran again changed a job's rows in silence

**Found by** design work, and shown by tests of the Spark connector.

**How it showed.** An unkept map with random keys was lost after some reducers had ended. The job succeeded with thousands of rows missing and as many doubled, as it does on stock shuffle.

**Cause.** Spark takes such a map to be deterministic, and keeps the tasks that read its old output.

**Fix.** Each map sends the driver a `Tally` of its rows, and each executor asks before a stage first reads a shuffle. If rows have moved, maps that read the old output are dropped and run again, and a job that has results from it fails (`Attempts`, `Readers`). So does one that finds rows of it in a cache, which is dropped (`Caches`). A first version waited for that, and hung: the task that asks has locked the block that it is to fill.

Simpler evidence would fail jobs whose rows are right:

- Sizes and checksums of the files change with the order of the input, which differs in each attempt.
- A digest of the rows changes with a sum of floats or a time of day, though each row comes once.
- A Python RDD's records are batches, whose number depends on order and memory. `Pickles` counts the rows in them.

Counts alone miss SQL's `rand()` over a shuffled input, since its seed gives each partition as many rows as before. So each column has a sum too.

That missed some moves and saw others where there were none, so [a stricter rule](spark-moved-rows-go-unseen.md) replaced it.

**Cost.** A hash for each field of each row that is shuffled: 60 ns of CPU for a row of 12 fields, in a loop on a busy machine. A message and about 400 bytes of the driver's memory for each map, and a question from each executor for each stage and shuffle. A job that used to end with wrong rows now fails.

**Tests.** `clients/spark/ordeals moved_rows_fail_the_job moved_rows_were_cached harmless_reruns_pass frozen_host_is_given_up`.
