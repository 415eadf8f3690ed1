# The rolling check held 0.3.0 to the lease rule of 0.4.0

**Found by** CI, which failed once with `released unasked, before the lease was over` for a coflow 14.85 s old, under a default lease of 10 s. Every earlier run had passed.
A test of the operator's tools met the same release by hand, in a half-upgraded cluster.

**Cause.** The fix for [the default lease](default-lease-deletes-saved-flows.md) made the judge refuse any release that nobody chose. But half of the rolling check's hosts run 0.3.0,
whose manual says that a coflow which is not complete always has a lease. So the check failed whenever a story left a failed coflow with the default lease alone for 10 s,
which depends on how many stories the machine gets through.

The failing record was not kept. With the stories changed to leave many such coflows alone, one run each gave:

| Binaries | Findings |
|---|---|
| 0.3.0 and 0.4.0 | 8, all in failed coflows that had flows |
| 0.3.0 alone | 7 |
| 0.4.0 alone | 0 |

**Fix.** No new host can stop an old steward, so the check was wrong. The record now says whether 0.3.0 took part, and such a run is judged by the rule that 0.3.0's own check had.
A complete coflow must still never go unasked. Runs of 0.4.0 alone keep the strict rule. The changelog and `docs/upgrades.md` say that the fix holds once every host is upgraded.

**Cost.** None to the product.

**Test.** The same changed stories pass with the new judge, and still fail if the record's `ran_0_3` is taken out.

**Narrowed since.** That excuse covered the whole run. A steward of 0.3.0 counts only its own time, so `ran_0_3` now lists the lives of its daemons, and the whole silent lease must fit into one.
No call tells which host is the steward, so any of them will do. Nine runs passed, four of them with many more cancelled coflows. Without the excuse they had 12 findings, in six runs.
