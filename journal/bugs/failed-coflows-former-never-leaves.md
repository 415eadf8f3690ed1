# A rerouted receiver that sent nothing could not leave a failed coflow

**Found by** the tester of the record.

**How it showed.** `leave` waited for the release, though the stand-in had every flow.

**Cause.** The steward dropped the report of a member with no flows before it stored the sum that the excuse needs. The walk's receiver also sends, so it never showed that.

**Fix.** The sum is stored first.

**Test.** `failed_coflows_former_never_leaves.py`.
