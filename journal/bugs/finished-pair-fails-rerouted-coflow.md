# Two finished hosts that died failed a coflow with another source rerouted

**Found by** tests of the core, first under load. 0.3.0 fails too.

**How it shows.** An open coflow has two flows, and the second's sender is rerouted or restarted. Both are saved. The first's sender, which is the steward, and its receiver die. After the seal the coflow fails with `host_lost`. Nothing is lost or wrong.

**Cause,** by reading. The new steward can get the dead sender's tally of stamps only from its receivers, and a receipt has none by sender. `stamps_agree` excuses a silent sender only if no source was opened twice or moved.

**Why it stayed open.** With one tally missing, the sums cannot show that the other sender's receivers all have one version. To widen the excuse could give a wrong `complete`. A fix needs tallies by sender in the receipts, or each sender's in the log.

**Fix.** The verdict [compares digests](../digests-not-openings.md), and no tallies.

**Test.** `finished_pair_fails_rerouted_coflow.py`.
