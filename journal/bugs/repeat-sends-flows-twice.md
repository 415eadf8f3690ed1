# Flows are sent twice if the admitting host dies before it answers

**Found by** a review of the known issues, where it was filed as a cost. It breaks P3.

**Cause.** We first blamed the lost ticket of [a draft](../duelling-drafts.md), but the admitted ticket survives. The client's repeat goes to a host that knows nothing of the ID, so that shares out a new draft while it asks the keepers. Its flows move under the new ticket until the keepers' answer ends it.

**Fix.** A receiver that has flows of the ID under another ticket gives a new draft no credit for 100 ms.

**Cost.** The repeat of a submission that was never admitted, and whose flows are still there, starts that much later. Both 1 s and 250 ms made a reroute too slow for its test. Flows can still move twice if the keepers take longer than that, or if they are small enough to travel with their offers.

**Test.** `no_flow_is_sent_twice_if_the_admitting_host_dies_before_it_answers`, in `control/drafts.rs`.
