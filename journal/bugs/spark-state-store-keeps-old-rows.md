# A Spark stream's state kept rows that had changed

**Found by** reading, and then shown with a real stream.

**How it showed.** A stream counted 60,000 numbers by a random key, with no map kept. Two executors died after the stage with the state store, which ran again on other executors. The next batch counted 60,020.

**Cause.** The stage's maps were taken for the only thing that was made from the old rows, so they could be made again. But each task had committed a version of its store, and the surviving executor kept that in memory for the next batch.
Two tries gave the right sums, since Spark unloads stale stores whenever an executor loads another. It takes a survivor whose first task is one that it had before.

**Fix.** A state store counts as a cache.

**Cost.** A stream is stopped if a map before its state store is lost unkept and its rows change. It goes on from its checkpoint when it is started again.

**Test.** `clients/spark/ordeals changed_rows_are_in_state_store`.
