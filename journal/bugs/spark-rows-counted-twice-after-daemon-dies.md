# A Spark query counted rows twice after a fallback

**Found by** tests of the Spark connector.

**How it showed.** `count(id)` over 2,500,000 rows gave 2,524,823 after one daemon was killed, and 2,662,174 after one executor was. No task failed.

**Cause.** An executor's pack comes as several flows, each a range of partitions, in any order. So what is left at a fallback can have a hole, such as partitions 8-11 and 13-15 of a map. Spark's fetcher joins all of a map's blocks into one range from the first to the last, and so delivered partition 12 again.

**Fix.** `Read.fetch` lets Spark join blocks only if the list has every located block of each of its maps. The router says so until a read's first rescue, and never after. That covers a rescue by stock shuffle, by a successor coflow that leaves a host out, and from an executor's own pack.

**Cost.** A read that is interrupted fetches its rest block by block. Reads that start on stock shuffle still join.

**Tests.** `clients/spark/ordeals daemon_dies_out_of_order executor_dies_out_of_order`. Without the fix they gave 2,525,107 and 2,587,273 rows.
