# A Spark task's committed file kept rows that had changed

**Found by** an attempt to break the rule for maps that run again, by one who had not written it.

**How it showed.** Two tasks had committed their Parquet files when their executors died, before either had given its result. The unkept maps ran again and sent every row to the first task. The second had no rows, so it replaced no file, and 30,000 of 60,000 rows were written twice.

**Cause.** A task with no result was taken to have made nothing.

**Fix.** In a query that writes files, a result stage counts as having results once it is admitted.

| Option | Outcome |
|---|---|
| Ask Spark's coordinator which tasks it has let commit | It forgets that when the task fails |
| Have each task tell the driver before it commits | Spark has no hook there |
| **Count every admitted writer** | Chosen |

**Cost.** Such a query is now stopped if an unkept map changes between its first read and its first result, where it mostly went on soundly. So it is if the reader is one of its broadcasts or subqueries.

**What it misses.** Files that an RDD's job or a user's own code writes. An RDD's task makes its file even with no rows, so it replaces the old one.

**Test.** `clients/spark/ordeals changed_rows_were_committed`.
