# A drain passed while other hosts still counted a list that needed it

**Found by** tests of the operator's tools.

**How it showed.** Two hosts grew to six. The others took up the list later than host 0, or restarted within the retention time. `drain --wait` on host 0 returned when its own previous list ended.
With it stopped, all 20 complete coflows answered `unavailable` and all 20 new ones got 503, until it was off the list. Nothing was lost.

**Cause.** Each host times the previous list from its own reload or start. [The gate](drain-passes-after-small-cluster-grew.md) knew only its own host's, and guessed the others' as the present hosts plus the removed ones.
That is wrong after growth or a change of racks. It did not look at all at a host that still had the old list as its present one.

**Fix.** The gate guesses nothing. Vitals carry a digest of each list that the host counts. A draining host asks one host of each kind for the lists in full, and the gate judges them all. A list that nobody has spelled out keeps it shut.
That replaces `removed_hosts` and `previous_hosts`, which no release had.

The lists come in one answer with their digests. Otherwise the host that is asked could leave its list between the two questions, and open the gate for those that have not, which is the very moment that a drain waits for.
Sending the lists in all vitals would take 16 million entries for each round among 4,000 hosts.

**Cost.** A drain waits for the last host that counts a list which needs it, so a restart soon after a change starts that wait again. While a previous list counts, each round takes one more question and 0.2 s.
A host of 0.3.0 cannot spell out its list, so it holds up a drain until it has the same one. It does not tell of its previous list, as before.

**Tests.** `tests/faults/stopping/drain_passes_while_others_count_small_list.py`, which failed 3 runs of 3 without the fix, and those in `operator/drain.rs`.
