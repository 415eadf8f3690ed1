# A host that had never started blocked every older coflow after a full stop

**Found by** trying to break [the fix for unstored lists](unstored-host-list-admits-id-twice.md), which caused it.

**How it showed.** One host of 18 had never started. After a full stop, 40 of 40 complete coflows answered `unavailable`, where 0.3.0 served 25.

**Cause.** Every host has a gap until all have answered, and a gap now holds up every term. A keeper had none for a register that a term had written to it, but forgot that in a restart.

**Fix.** It stores that with the copy. The gap of a disk that was empty lies before its first start, and the term had seen past it. A start with another list clears the mark, since a later list may have been missed.

**What stays.** With `--changed`, all hosts start with a changed list, and every older coflow still waits for the dead one. They look just like hosts that were restored to before an earlier change, under which the dead one alone remembers a verdict.
We considered asking only for all keepers under the two known lists. That is wrong if the verdict was reached under a third, so the wait stays. A reload has no such cost.
We also considered having `init` write each list's predecessor into it. But hosts are removed by hand, and a list that named the wrong one would be believed.

**Tests.** `tests/faults/stopping/dead_bystander_blocks_every_old_coflow.py`, `lineage::a_host_that_has_never_started_holds_up_only_the_coflows_that_it_keeps`.
