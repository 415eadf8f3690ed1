# A drain passed while hosts of 0.3.0 counted a list that needed it

**Found by** tests of the changes to host lists.

**How it shows.** Two hosts grow to six, and only host 0 is upgraded. It reloads 8 s before the other, and its `drain --wait` returns when its own previous list ends. With it stopped, all 20 complete coflows answer `unavailable`, and 20 submissions get 503.

**Cause.** The vitals of 0.3.0 name no previous list, and [the gate](drain-passes-while-others-count-small-list.md) takes that for having none.

**Fix.** A keeper of 0.3.0 does tell its previous list, to a peer that says it lacks one. So a draining host asks each such host that way, and the gate judges the answer like any other list. One that does not answer keeps the gate shut.
The answer bypasses the asker's own keeper, which would otherwise take that list up again. The gate also stays shut, and says why, if the drained daemon is itself of 0.3.0.

| Considered | Why not |
|---|---|
| Shut the gate beside any host of 0.3.0 | It would stop every drain during an upgrade, where the manual asks for one before long work |
| The draining host judges the list that it left, for as long as a peer may count it | It does not know when that peer reloaded |

**Cost.** One more question to each host of 0.3.0 in each round of a drain. This release's command drains no daemon of 0.3.0.

**Tests.** `tests/faults/stopping/drain_passes_beside_old_release.py`, and `a_daemon_that_cannot_ask_for_lists_keeps_it_shut` in `operator/drain.rs`.
