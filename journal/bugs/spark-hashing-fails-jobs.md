# The hash of rows fails sound jobs

**Found by** the third tester of the connectors.

**How it showed.** Four jobs failed that stock shuffle finishes. With no fault, chains of 3,000 objects overflowed the stack, and a tuple of 30,000,000 numbers filled the heap. After a lost executor, a combine of unserializable objects and a sort of rows with `collect_list` were stopped. The next tester added a sum of doubles within a struct.

**Cause,** by reading. Our guard hashes values before their combine, so it serializes what stock shuffle never would, and falls back on an identity hash. `Pickles` holds an entry for each item of a tuple. A SQL array is hashed in its order.

**Worse, found while fixing.** The hash iterated any collection before the writer had it. One that gives its items only once was then empty, so the job's answer was wrong with no fault.

**Fix.**

- The plugin looks only at classes that it knows to hold their contents. At the first other object it stops, and hashes the map's file instead, once that is written (`ReadBack`). If that fails too, the map only counts as changed when it runs again.
- `Pickles` folds a long tuple's older items into sums, and keeps only those objects in its memo that the pickle refers to again.
- SQL's arrays are hashed in any order, and doubles are rounded within them and within structs (`Cells`). A row has no types, so those are known by their layout.

Plain values are still hashed before their combine. After it, a combine that depends on order, such as keeping the first, would count as a change.

**Cost.** A map with objects of unknown classes also reads and decodes its output, and a pickle is scanned twice. Neither was timed. A combine of such objects that depends on their order now counts as a change. So may a batch in which over a million objects are shared.

**Tests.** `ObjectCheck`, and `clients/spark/ordeals long_tuple_fits same_rows_pass`. The tolerance for orders and digits [has since gone](spark-alike-rows-move-unseen.md).
