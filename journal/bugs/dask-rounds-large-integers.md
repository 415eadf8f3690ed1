# Under Dask, a shuffle rounded large integers to floats

**Found by** a developer, from a tester's lead.

**How it showed.** A column was `int64` in the first partition, and `Int64` with nulls in the others. It came out of a shuffle as `Float64`, so 2^60 + 1 became 2^60.

**Cause.** Joined Arrow tables keep the first one's note of its pandas types. Plain integers cannot hold a null, so Arrow made floats of them.
Dask's own shuffle takes the note of the piece that arrives first: it gave `Float64` in three runs of three if the plain partition was early, and `Int64` if it was late. Ours always takes the first map's, so it could be wrong where Dask was right.

**Fix.** A column of integers that has nulls, and is noted as plain, is read as nullable if some piece was. The first version left out that condition, which [was a bug](dask-nulls-change-type-and-filter.md).

**Test.** `test_large_integers_keep_their_digits_beside_nulls`.
