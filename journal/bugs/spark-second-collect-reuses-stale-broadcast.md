# A DataFrame that was collected again joined its old broadcast with a changed shuffle

**Found by** the fourth tester of the clients.

**How it showed.** `dropDuplicates` fed a broadcast join and, by the opposite filter, a union. Two executors died between two `collect`s. The second lost 750 to 1,000 of 6,000 rows and doubled as many, with no error.

**Cause.** A plan keeps its broadcasts and subqueries, but the guard remembered them only within one execution. So its own advice, to run a stopped job again, led here too.

**Fix.** [One rule for all readers](spark-results-mix-versions-through-later-shuffle.md), where the cost is too. The error now says to build the DataFrame again, and the old one is stopped each time.

**Tests.** `clients/spark/ordeals old_broadcast_must_agree`.
