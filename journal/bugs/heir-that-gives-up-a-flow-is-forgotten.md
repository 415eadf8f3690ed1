# An heir was forgotten once it gave up another flow of the batch

**Found by** the tester of batches.

**How it showed.** A was rerouted to B, and B to C. A could leave while B still lacked A's flow, and the batch was lost.

**Cause.** `Succession::of` struck off any host that a flow had left. A restart did not take back an heir's word either.

**Fix.** It follows each inherited flow. A former receiver's leave goes through the gate.

**Tests.** `former_leaves_before_heir_has_batch`, `verdict_deletes_former_copy_for_dead_heir`, `batch_is_lost_while_former_restarts` and `emptied_heir_still_counts_as_whole`.
