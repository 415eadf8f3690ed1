# A Spark job joined two shuffles that were made from two versions of a third

**Found by** the fourth tester of the clients.

**How it showed.** Two jobs each shuffled one half of some random keys again, and executors died in between. A third job read both, and lost about 1,000 of 6,000 rows, with no error.

**Cause.** The guard compared two such shuffles only if one job had both, and only as a task read their source. The last job never did.

**Fix.** [One rule for all readers](spark-results-mix-versions-through-later-shuffle.md), where the cost is too. The second job is now stopped, so the second shuffle is never made.

**Tests.** `clients/spark/ordeals two_shuffles_must_agree`.
