# Small flows took another coflow's room

**Found by** tests of the store. 110,000 flows of 200 bytes were admitted beside a reservation of 40 MiB, which then failed with `no_space`.

**Cause.** Each flow takes an entry in a segment's table, and the store keeps back only 1/64 of the bytes for those.

**Fix.** Each unsaved flow reserves 80 bytes of the disk, less that 1/64, counted in whole blocks. Quotas count only the flows' bytes, as before.

**What failed.** Taking the entries out of a tenant's portion of the disk refused a coflow that fitted it. A first form of the 2 s that a full disk is now
given waited for the disk's next news, and left a coflow undecided where none came. Each coflow now has its own timer.

**Cost.** A host admits fewer tiny flows on a nearly full disk.

**Test.** `small_flows_take_reserved_room.py`.
