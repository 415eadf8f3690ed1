# Beside a sender of 0.3.0, a source that is put right is never fetched again

**Found by** tests of the protocol fixes.

**Promise.** An unchanged source is enough, and `data_lost` lasts only until the source is put right. docs/upgrades.md: the two releases "may run together for as long as you like".
It is a regression: a cluster all on c847ee3 gets both answers right.

**How it shows.** The sender runs 0.3.0 and the receiver 67e4cd11. After the verdict the source is replaced, by a rename, with one that passes the quota. The receiver loses its disk, and
reads give `unavailable` in place of `data_lost`. The right bytes are then renamed back, and reads still give `unavailable` (75 s, the longest that was tried).

**Cause** (by reading, not traced). The receiver declines the doubted flow with `ToMember::Lost` (`on_abandoned`, member/coflow/given_up.rs), and never acknowledges it. A sender of 0.3.0 ignores that
(`on_lost`, replace.rs:353 at c847ee3). So its opening stays fresh (`carries_on`, source.rs:230 at c847ee3), and each request has the replaced file offered again, by its old descriptor.
It also tells no terms, so `data_lost` never comes. The refusal came with 676d9f90 (by `git log -S`; not bisected). 043abb17 and de25cd8c leave it.
To mend: beside such a sender, end the opening in a way that it knows, such as an acknowledgement. A restart of the sender should clear it; that was not tried.

**Runs.** 67e4cd11 fails 3 of 3, 2f404a33 2 of 2, all hosts on c847ee3 pass 2 of 2, and `--control` (a new sender) passes 2 of 2.

**Fix.** A receiver that declines a flow again, and has had no terms since the last time, also acknowledges it, with a digest of zero. Only a doubted offer is ever acknowledged so. Those come after
the verdict, when a sender uses an acknowledgement only to end the offer and to open the source afresh at the next request. A new sender that gets one, because its terms were slow, has been told the same by the refusal.

**Left.** Until the source is put right or the sender is upgraded, reads give `unavailable` where `data_lost` is due, since 0.3.0 tells no terms. `old_sender_never_reports_outgrown_flow_lost.py` shows it. No fix was tried:
the receiver would have to fetch past the quota, or digest the bytes without saving them.

**Cost.** Such a sender reads its source again for later requests.

**Test.** `tests/faults/stopping/old_sender_never_sends_mended_source.py`.
