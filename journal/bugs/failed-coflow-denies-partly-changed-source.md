# A partly changed source does not repair a failed coflow's flow

**Found by** the second tester of the gate.

**How it showed.** A receiver lost its disk, and another receiver's part of the source had been rewritten. The read gave `data_lost`.

**Cause.** A batch's fate records a sum for each source. Only a complete coflow also has one for each receiver, by which one part of a changed source is proved.

**Fix.** None yet. Nothing that is recorded can prove those bytes, so the fate would have to hold the receivers' sums too.

**Tests.** `failed_coflow_denies_partly_changed_source`, which is expected to fail.
