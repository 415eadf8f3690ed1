# Under Spark, rows that moved to a partition with no task were lost

**Found by** a tester.

**How it showed.** Rows were rebalanced on the current hour. The hour turned, and two executors died while the rows were being shuffled again. The job lost 4,000 of 6,000 rows with no error, in 4 runs of 4. Stock shuffle loses them too.

**Cause.** Adaptive execution plans from the old output's sizes. Beside a split partition, it gives a run of empty ones no task. `Readers` let the stage run again, whole, on the changed rows, but no task read the partition that they had moved to.

**Fix.** A stage whose plan leaves out a partition of a shuffle never reads it once its rows have changed. The job is stopped.

**Cost.** Such a job is also stopped if the changed rows stayed in planned partitions, or if the plan was made after the change. Neither is recorded.

**Test.** `clients/spark/ordeals rows_move_to_unplanned_partition`. Without the fix it gave 20,000 of 60,000 rows. CI leaves it out, since it has had only a few runs. A skewed join has no test.
Its first version never reached its gate on 3.5.10, and did once its hint was written in SQL.
