# A lease lapsed for lack of a quorum

**Found by** tests of verdicts. Four of six hosts were paused for 8 s under a lease of 4 s. The steward released the coflow, and its bytes
were deleted when they woke.

**Cause.** The lease asked the links whether a quorum was there. An idle keeper is probed only every 5 s, and a link says nothing of a disk.

**Fix.** In the last 20 s of a lease each look makes a write that changes nothing, and the lease starts afresh unless it is chosen within a step
(at least 0.1 s). It lapses only on such a write that was sent after its end. It does not run while a call that renews it is held.

One write at the end is not enough: it is chosen at the heal, before the owner can call. A check after the release is written is too late, since a
minority's copy binds the next term.

**Cost.** Up to nine unsynced writes before a lapse, and one each eighth of a lease of 20 s or less that nobody renews. While keepers always take longer
than a step to answer, a lease does not lapse.

Those writes [made each other late](short-leases-never-lapse-and-fill-link.md), and probes have replaced all but the last.

**Tests.** `lease_lapses_without_quorum.py`, and `a_lease_starts_afresh_however_late_its_steward_loses_the_quorum`.
