# A lease deleted a flow while the holder that was to send it fetched it

**Found by** the tester of the gate.

**How it showed.** A source named a complete flow on a host that was still copying it. The lease lapsed, and the second coflow failed with `source_missing`.

**Cause.** Only a loan told a waiting source that its flow was being fetched. On a holder the source waited idly, and held no lease.

**Fix.** A complete coflow's holder that lacks the flow says so too.

**Tests.** `lease_deletes_source_that_its_stand_in_fetches`.
