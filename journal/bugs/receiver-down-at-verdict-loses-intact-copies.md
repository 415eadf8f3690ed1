# Intact copies gave `data_lost` if their receiver missed the verdict

**Found by** tests of the stewards' fixes. After a reroute the receiver died, the coflow completed, and the sources were deleted. It returned without one of two disks, and served
none of the flows on the other. Dying just after the verdict did the same.

**Cause.** The [terms that prove each copy](intact-copy-is-data-lost.md) were stored only after the verdict, and up to 0.1 s after that.

**Fix.** A receiver that has had a flow from a second opening or a stand-in stores them before it reports its sum, and waits for the sync, for up to a second. To write the whole list
after each batch would be quadratic, so it appends pages of the terms that have changed. They count only if they make the verdict's sum, so a page that is missing or stale does no harm.

A new kind of record would keep 0.3.0 from opening the disk. So a page is an addition to the fingerprint of a flow that cannot exist.

A receiver also doubted its copies because *another* had had two versions, which it could not know in time. The verdict now lists the receivers that may have, as an addition to the record.

**What is left.** Records from before the reroute or the second opening have no terms, and a steward of 0.3.0 lists no receivers. Unread flows then need their sources, or each other.

**Cost.** Only in such coflows: a sync before each report of a whole share, about 20 bytes a flow on disk and 80 in memory.

**Tests.** `receiver_down_at_verdict_loses_intact_copies.py`, and the last three of `stand_ins.rs` in the protocol's tests.
