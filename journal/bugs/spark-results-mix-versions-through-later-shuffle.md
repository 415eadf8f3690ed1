# A Spark action read a changed shuffle by way of another, and lost rows

**Found by** the fourth tester of the clients.

**How it showed.** One action read half of a shuffle with random keys, and then the other half through a second shuffle. Two executors died in between. About 1,000 of 6,000 rows were lost and as many doubled, with no error.

**Cause.** The guard let changed rows be read, and then tried to keep the two versions apart. It had three tables for that: results by guessed action, stages by query or job, and caches. Here the old reader was in the first and the new one in the second.
Each tester had found another gap between them. This one found two more: [a broadcast](spark-second-collect-reuses-stale-broadcast.md) and [two shuffles](spark-job-joins-shuffles-of-two-versions.md).

**Fix.** One rule, in `Readers`: changed rows are read only to make again, whole, the only thing that was made from the old ones. A second version then has nothing to be joined with.
The tables are gone, and so are the guesses at actions from their closures and the dropping of cached blocks.

An attempt is now dated by its first task, not each task by its own. An executor keeps its list of maps, so a later task of the same attempt could read the old rows. That was seen by reading, and has no test.

**Not chosen.** Never reading a changed shuffle again is simpler. But it stops a second `collect` of a `repartition` after a shuffle, which Spark's own rollback gets right.

**Cost.** More sound jobs are stopped once a map that is not deterministic is lost unkept: any later action on a DataFrame or a cache that has read it, another action on its RDD, and a sort that has taken its sample.
Running such a job again no longer helps. It must be built again. Jobs that lose nothing, and maps that give the same rows, pay nothing.

**Tests.** `clients/spark/ordeals later_shuffle_must_agree`. `harmless_reruns_pass`, `same_rows_pass` and `clients/spark/check indeterminate_stage_rolls_back` show what still runs.
