# A `keep` barred stand-ins from the host's other batches

**Found by** the tester of batches.

**How it showed.** A host had kept one byte. Another batch's sender was rerouted to other bytes, and that batch failed with `source_changed`.

**Cause.** A receiver replaces no flow once any reader has asked for one, so that nobody gets flows of both senders. A `keep` waits as a reader does. So does a consumer of earlier batches, which had the same effect.

**Fix.** The rule leaves out the unsaved batches of an independent coflow, since nothing of those is served. To exempt only `keep` would have left the consumer's case.

**Test.** `hangs/keep_counts_as_reader_and_bars_stand_in.py`.
