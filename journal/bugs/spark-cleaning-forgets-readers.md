# Cleaning a Spark shuffle forgot what had been read from it

**Found by** a tester.

**How it showed.** Rows with random keys were cached, their shuffle was cleaned, and an executor died. About 1,300 of 6,000 rows were lost, and as many doubled.

**Cause.** The tallies and the readers were discarded with the list of outputs, so the maps ran again as if for the first time.

**Fix.** They live as long as the shuffle's dependency, in `History`.

**Test.** `clients/spark/ordeals cleaned_shuffle_was_cached`.
