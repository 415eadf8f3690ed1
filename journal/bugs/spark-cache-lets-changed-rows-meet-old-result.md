# A cache let changed Spark rows meet a result of the old ones

**Found by** a tester.

**How it showed.** `zipWithIndex` counted a shuffle with random keys, an executor died, and the RDD was cached and counted. The indexes then had gaps and doubles, with no error.

**Cause.** The second count was allowed, as making the first again. It filled the cache, and a stage that reads only a cache asks nobody.

**Fix.** Once anything has been made from the old rows, the new ones go into no cache. A checkpoint counts as a cache.

**Left.** A stream's state store is not counted as one. That was not tried.

**Test.** `clients/spark/ordeals changed_rows_would_be_stored`.
