# A host that had refused a batch was said to have left with it

**Found by** the soak, at seeds 4091000258 and 4091000588 of 785fc937.

**How it showed.** A client rerouted a saved batch to a draining host, heard that it was `lost`, and sealed after that host had left. The coflow failed, as it must. But the cause was `host_lost`, "with flows that it had received".

**Cause.** A new steward hears refusals only from their hosts, and that one was gone.

**Fix.** It takes the cause that the log has for that host's batch.

**Test.** `a_host_that_refused_a_saved_batch_is_not_said_to_have_left_with_it`.
