# A failed coflow's saved batch was never fetched again

**Found by** a tester of denials.

**How it showed.** A cancelled coflow's receiver lost its disk. A read gave `data_lost`, though the source was unchanged.

**Cause.** A failure closed all of a coflow's transport and sources.

**Fix.** An independent coflow's failure stops only its unsaved batches. The saved ones are repaired as before it, and their senders prove a source by the sum that the batch's fate recorded.

**Cost.** Such a read now waits for a silent sender, and gives `host_lost` after the host timeout. A sender with 0.5.0 ignores the request, and the read gives `unavailable` after two.

**Tests.** `failed_coflow_never_refetches`, `a_failed_coflows_saved_batch_is_fetched_again_from_an_unchanged_source`.
