# The new rule for denials doubts too much, and names a partial copy

**Found by** CI, on the first full run after that rule.

**How it showed.** After `disk remove --give-up`, some lost flows gave `unavailable` and not `data_lost`. A reader of a failed coflow needed two `wrong_host` to reach its flow. Each showed in five runs of five.

**Causes.** Both were ours. A flow was in doubt while *any* flow of its coflow had a copy that was last tried on the dead disk, though its own had been tried again. And the steward named the first copy that answered, where the code that it replaced named the fullest.

**Fix.** A denial weighs only that flow's unread copies, and any disk that is still away. The steward again prefers the copy with most flows.

**Tests.** `disk_is_removed_under_load` and `partial_copy_hides_failed_coflows_flows`, unchanged.

**Cost.** None.
