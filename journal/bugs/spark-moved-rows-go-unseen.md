# The guard on rerun maps missed some moves, and saw others that had not happened

**Found by** the guard's author (the misses), and the tester of the engines' connectors (the false alarm).

**How it showed.** With an executor lost in mid-read, rows went missing and came twice with no error if each partition got as many as before and no column gave the move away. That covered rows of text, rows with a time of day, a partial aggregate over random keys, and any JVM partitioner of the user's own.
The other way round, a join and `dropDuplicates` with boolean columns was stopped although no row had moved.

**Cause.** `Tally` looked for signs of a move, and passed a map that showed none. One sign was a column with the same values in other partitions, which also holds when as many flags turn true as false.

No test of the rows can be right both ways. Take a map that gives the keys 0 to n once each, with other values in each attempt. It may have dealt its input in turn, so that a mixture doubles rows. Or it may have chosen one row for each key, so that any mixture is right. The outputs can be the same bytes.

**Fix.** The burden of proof is turned round: a rerun is a change unless it is shown not to be (`Attempts`). There are two proofs.

- Each partition got the same rows, by a digest of every field (`Digests`, `Pickles`). At first doubles were rounded and collections were unordered. That [hid moves, and is gone](spark-alike-rows-move-unseen.md).
- The SQL plan pins each row to its partition, and the input has not changed (`Columns`). Any step or expression that it does not know gives no proof.

A shuffle holds no reference to its plan, and `Dataset.rdd` has no execution ID to find one by. So a session extension reads each plan, and the shuffle is matched by the partitioning object that its closure has captured (`Exchanges`).
That second proof [was unsound, and is gone](spark-split-shuffle-loses-rows.md).

`MapWriter` now overhears the writer's own call of the partitioner, so a user's is asked only once. Reads of only some maps, as in adaptive local reads, now ask for admission too.

**Cost.** A job with no such proof fails if its values differ, where stock shuffle goes on and may be right: an RDD with a time of day in its rows, say. It takes a lost unkept map, and results already given. A JVM object of a class that `Digests` does not know is serialized twice.
In a loop on a busy machine, the best of five runs took about 100 ns for a SQL row of 12 fields, where the old tally had taken 60. A small object of an unknown class took 0.7 µs with Kryo, and 0.8 µs with Java's serializer. A first version gathered those bytes, and ran out of memory on a large value.

**Tests.** `clients/spark/ordeals unseen_moves same_rows_pass harmless_reruns_pass`, `TallyCheck` and `ObjectCheck`.
