# A dead host was not evicted while others came and went

**Found by** the tester of membership.

**How it showed.** With three transient hosts joining each second, two dead stable hosts were still active after four times the limit.

**Cause.** A host forgot a neighbour's unanswered beats when a joiner came between them, and the joiner left before it had counted ten.

**Fix.** A host that owes an answer stays a neighbour until it answers or is evicted.

**Tests.** `churn_puts_off_eviction.py`.
