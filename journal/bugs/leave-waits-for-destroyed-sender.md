# A sender waited for a destroyed one before it left

**Found by** a tester of hangs.

**How it showed.** `leave` never ended on a host with a changed source, if the flow's receiver had sent too and was destroyed.

**Cause.** The new holder could judge that source only by the lot's sum, which waited for the other sender. A host that had left the cluster still counted as silent.

**Fix.** Such a sender's sources are gone, so a flow that needs one gives `data_lost` and not `host_lost`.

**Tests.** `leave_waits_for_destroyed_sender`.
