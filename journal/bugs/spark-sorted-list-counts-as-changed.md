# Under Spark, a sorted list counts as changed, though the manual said not

**Open.** No row is wrong.

**Found by** a tester.

**How it showed.** `sort_array(collect_list(id))` after a shuffle was stopped when two executors died, in 2 runs of 2 with `keep=never`. So were Python's `groupByKey().mapValues(sorted)` and `aggregateByKey` of sets, once each.

**Cause.** The shuffle carries the partial, unsorted list, and the sort comes after it. The test behind the manual's advice, `sorted_lists`, has input in a fixed order.

**Fix.** None was tried: the stop is the cost of [comparing rows exactly](spark-alike-rows-move-unseen.md). The manual's advice is corrected.

**Test.** `sorted_late` in `clients/spark/ordeals sound_jobs_are_stopped`, which is expected to fail.
