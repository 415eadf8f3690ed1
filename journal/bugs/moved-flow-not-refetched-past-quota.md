# A moved flow was not fetched again past the quota

**Found by** a tester of copies.

**How it showed.** The new holder of a moved lot lost its disk, and its tenant then used up the quota there. Reads gave `unavailable`.

**Cause.** Only a receiver was let past the quota. A copy was always treated as a new one.

**Fix.** A copy that has been whole is let past too.

**Tests.** `moved_flow_is_not_refetched_past_quota`.
