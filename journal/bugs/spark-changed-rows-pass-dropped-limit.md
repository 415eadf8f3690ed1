# Changed rows passed a limit that Spark's plan had dropped

**Found by** a tester.

**How it showed.** A shuffle had 60 rows, so adaptive execution dropped `limit(100)`. Unkept maps ran again with more rows, and the query gave thousands.

**Cause.** No task had read the old rows, so the new ones were admitted. But the plan had read their count.

**Fix.** [A plan counts as a reader](../spark-list-of-outputs.md) of that count.

**Test.** `clients/spark/ordeals plan_has_dropped_limit`.
