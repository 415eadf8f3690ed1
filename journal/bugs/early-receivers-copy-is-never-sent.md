# A sealed coflow waited for a copy that nobody was told to send

**Found by** the soak, with seed 3070000547.

**How it showed.** An independent coflow never got its verdict. Its receiver asked for one flow of a saved batch for ever.

**Cause.** The search found the flow on a host that had been its receiver only before the batch was saved. So it was not lost, but requests go only to receivers since the saving.

**Fix.** The search has such a place send the flow.

**Tests.** `a_receiver_from_before_a_batch_was_saved_gives_it_back`.
