# A drain passes while hosts of 0.3.0 count a list that needs it

**Found by** the tester of the changes to host lists. It is open.

**How it shows.** Two hosts grow to six, and only host 0 is upgraded. It reloads 8 s before the other, and its `drain --wait` returns when its own previous list ends. With it stopped, all 20 complete coflows answer `unavailable`, and 20 submissions get 503.

**Cause.** The vitals of 0.3.0 name no previous list, and [the gate](drain-passes-while-others-count-small-list.md) takes that for having none.

**No fix was tried.** Shutting the gate beside any such host would stop every drain during an upgrade, where the manual asks for one before long work. The draining host could keep the list that it left, and judge it for as long as such a peer may count it. But it does not know when that peer reloaded.

**Test.** `tests/faults/stopping/drain_passes_beside_old_release.py` is expected to fail.
