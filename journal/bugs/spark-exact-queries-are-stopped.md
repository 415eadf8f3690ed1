# Under Spark, queries with one exact answer are stopped after a loss

**Open.** No row is wrong.

**Found by** a tester.

**How it showed.** With `keep=never`, two executors died while a query with two shuffles was being read. In 5 runs, `median` was stopped 5 times, a null interval 4, and a filter on `rank()` 3. `mode` was stopped in its one run. Stock shuffle gave the right rows.

**Cause.** `Digests` hashes a row's bytes, and here those follow the order of the map's input. Spark's side is inferred, and the nearest queries without each cause pass:

- The partial buffer of `median` or `mode` is a hash map, serialized in its own order.
- With ties, the partial limit for `rank()` lets one arbitrary row past.
- A null interval keeps the previous row's 16 bytes.

**Fix.** None was tried. A looser comparison [has let rows move unseen](spark-alike-rows-move-unseen.md). The manual now names these queries.

**Test.** `median`, `top_by_rank` and `null_intervals` in `clients/spark/ordeals sound_jobs_are_stopped`, which is expected to fail.
