# A read of a lost copy across a cut link never ended

**Found by** following up earlier suspicions.

**Cause.** A sender looked for a cut only before the verdict, and the steward heard both hosts.

**Fix.** It looks afterwards too, and tells the receiver by a detour, whose readers get `host_lost`. The flow stays on offer, and moves when the link heals.

**Test.** `cut_link_hangs_read_of_lost_copy.py`.
