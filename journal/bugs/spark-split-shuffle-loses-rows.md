# A shuffle that is read twice loses rows

**Found by** the third tester of the connectors.

**How it showed.** A join with `dropDuplicates` was read by two branches, with opposite filters. One executor was killed between them. The query lost 108 to 221 of 2,000 rows, and doubled others. Stock shuffle does so too.
The next tester showed the same through a broadcast, a finished stage, two tasks that each read a whole shuffle, a `sample`, and slices of a `collect_list`.

**Cause.** The guard had two shortcuts and a gap. A map could give other values if its SQL plan pinned each row to its partition. A task that read a whole shuffle was not checked. And a stage that had finished with the old output was never compared with one that read the new.

**What failed.** I first kept the pins, for shuffles that are read only once, and closed a hole in joins: one on a chosen value had doubled 12,000 of 60,000 rows. But values that are each right alone need not be right together, as two slices of a list show. No rule on columns covers that.

**Fix.** Both shortcuts are gone, with the session extension that read plans. So the kind of scan, such as Hive or JDBC, no longer matters. A rerun is a change unless each partition gets the same rows.
If another stage, a broadcast or a subquery of the same action has read an older version, the job is stopped, since Spark would not run that again. [A wider rule](spark-results-mix-versions-through-later-shuffle.md) has since replaced this.

So is a job that depends on a shuffle which an earlier one made from the old version. Without that, the advice to run the stopped job again gave wrong rows.

**Cost.** A job whose `first`, `dropDuplicates` or own function gives other values now fails if it loses an unkept map after giving results, or between two stages that read it. Spark 3.5 goes on, and is often right. Spark 4.3 stopped our test's `collect` by itself.

**Tests.** `clients/spark/ordeals readings_must_agree earlier_shuffle_must_agree unseen_moves`.
