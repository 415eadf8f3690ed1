# A lease deleted a kept flow that a stand-in was fetching to send

**Found by** the tester of the clients' record.

**How it showed.** With no fault, a source on a rerouted receiver waited for a saved batch to arrive there, and the lease lapsed meanwhile. With no lease, a long fetch failed as "not saved".

**Cause.** A source holds no lease while its flow is yet to be saved, and only a complete coflow's flows counted as saved.

**Fix.** So do those of a saved batch, and of a failed coflow, which can gain no more.

**Cost.** None.

**Tests.** `lease_deletes_kept_flow_that_is_being_rerouted.py`.
