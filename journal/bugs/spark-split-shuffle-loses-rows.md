# A shuffle that is read twice loses rows

**Found by** the third tester of the connectors.

**How it showed.** A join with `dropDuplicates` was read by two branches, with opposite filters. One executor was killed between them. The query lost 108 to 221 of 2,000 rows, and doubled others. Stock shuffle does so too.

**Cause,** by reading. `Columns.pinsRows` looks only below the exchange, and lets a value of `first` change.

**Fix.** All of an action's readings of a shuffle must see one version of it (`Readings`). If one stage reads a row twice, by its RDDs' lineage, pinned rows with other values count as changed.
If another stage, a broadcast or a subquery has read an older version, the job is stopped, since Spark would not run that again.

**The same mistake elsewhere.** A broadcast join on a value that may differ pairs a row with another, whose columns passed for fixed. A shuffle by those doubled 12,000 of 60,000 rows. A join's columns are now no firmer than its keys.
By reading, Hive and JDBC scans are not affected: `Columns` does not know them, so they pin nothing.

**Why the pins stay.** Without them, every `dropDuplicates` and `first` after a shuffle would fail with its executor, where Spark 3.5 gives the right rows. And the broadcast would still be wrong, since the old guard saw nothing amiss in it.

**What is left.** A stage of an earlier action is not compared. Nor can any guard on maps make two readings agree on a `first` that each takes for itself among several maps' rows: by reading, stock Spark can differ there with no fault.

**Cost.** Such a job now fails if it loses an unkept map whose values differ, even where no filter depends on them. That includes the side of a skewed join that is read again for each part of the other.

**Tests.** `clients/spark/ordeals readings_must_agree unseen_moves`.
