# The order within a SQL list with a null stops a sound job (open)

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** Executors died under `toLocalIterator`, with no map kept. Only the order within each row's list differed between attempts. The plugin stopped the job for lists with a null, a list of three bytes, and a map. Stock shuffle passes.

**Cause,** by the tester's reading. `Cells.ofAnything` takes only arrays with no null for arrays, guesses the widest width that fits, and knows no maps. For nulls, 44a90b36 brought it in.

**Why it stays.** Reading the null bits would pass this job, and also one that filters on the list's first item in two branches, which loses rows. The maps' outputs are the same in both. So [every order now counts](spark-alike-rows-move-unseen.md), and `Cells` is gone.

**Test.** `clients/spark/ordeals sound_jobs_are_stopped`, which is expected to fail.
