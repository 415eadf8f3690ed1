# A host with 0.5.0 waited for ever for a failed coflow's flow

**Found by** the tester who checked a recorded load.

**How it showed.** A read with `anywhere` got no answer, if only the steward was upgraded.

**Cause.** The steward now lends a failed coflow's flows. A holder with 0.5.0 does not vouch for them, and a borrower with 0.5.0 waits for that.

**Fix.** A borrower says that it takes such flows. Any other gets the coflow's failure, as it does from its own release.

**Tests.** `mixed_read_anywhere_of_failed_coflow_hangs`.
