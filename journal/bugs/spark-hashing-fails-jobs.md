# The hash of rows fails sound jobs

**Found by** the third tester of the connectors.

**How it showed.** Four jobs failed that stock shuffle finishes. With no fault, chains of 3,000 objects overflowed the stack, and a tuple of 30,000,000 numbers filled the heap. After a lost executor, a combine of unserializable objects and a sort of rows with `collect_list` were stopped.

**Cause,** by reading. Our guard hashes values before their combine, so it serializes what stock shuffle never would, and falls back on an identity hash. `Pickles` holds an entry for each item of a tuple. A SQL array is hashed in its order.

**Fix.** Only the first: a stack overflow now counts as any other failure to serialize. Such a job can still be stopped if it loses a map. To hash what is written, after the combine, would remove two of the causes.

**Tests.** `ObjectCheck` has the chain. The ordeals `long_tuple_exhausts_heap` and `sorted_lists_stop_job` are expected to fail.
