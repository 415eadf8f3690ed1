# The order within a SQL list with a null stops a sound job (open)

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** Executors died under `toLocalIterator`, with no map kept. Only the order within each row's list differed between attempts. The plugin stopped the job for lists with a null, a list of three bytes, and a map. Stock shuffle passes.

**Cause,** by the tester's reading. `Cells.ofAnything` takes only arrays with no null for arrays, guesses the widest width that fits, and knows no maps. For nulls, 44a90b36 brought it in.

**Fix to try.** Read the null bits, as f81575f2 did. Take widths and maps from the shuffle's schema, where it can be had. The test has only the null.

**Test.** `clients/spark/ordeals list_with_null_stops_job`, which is expected to fail.
