# A receiver denied a saved batch's flow that it had

**Found by** the soak, with seed 4060000045.

**How it showed.** A read of a complete independent coflow gave `data_lost`, though the flow was sound on that host's disk.

**Cause.** A copy that may be another version is proved by its lot's sum, and another flow of the lot was lost.

**Fix.** A saved batch's copy needs no sum. The log has the terms of every batch whose source was opened twice, and any other has one version.

**Tests.** `a_saved_batchs_copy_needs_no_proof_by_a_flow_that_is_lost`.
