# During a roll-out, root's reroute failed a tenant's coflow

**Found by** tests of this release's fixes.

**How it showed.** The steward was upgraded and the stand-in was not. Root named a file of mode 640 in the tenant's own root, and the coflow failed with `source_forbidden`. After a rollback, such a flow could not be fetched again.

**Cause.** [My fix of an operator's rights](operator-reroute-judged-as-owner.md) stored root's sources under a user ID that nobody has. 0.3.0 takes that for an unknown user. I had noted this as a cost of the upgrade, and missed that the log outlasts it.

**Fix.** They are stored as user 0's. 0.3.0 lets that user send anything under the tenant's roots, which is all that it allowed before.

**Test.** The script `roots_reroute_fails_coflow_on_old_sender.py`, also with `--new --back`.
