# A root that appeared after the start is swapped unseen (open)

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** A root was made after its daemon's start. The sender missed a call, and the root was swapped and gained an entry. The coflow completed with the other file's bytes. So it did once for two Btrfs subvolumes with files ten minutes old, which no test shows.

**Cause,** by the tester's reading. `note_roots` runs only at the start, and skips a missing root. So the next daemon takes the new directory for the first. Tenants' roots from a reload are not noted either. And `last_swap` compares only inode numbers, while every subvolume has 256.

**Fix to try.** Note the root at each opening, and save the record when it changes. Date a root that the record lacks from its first sight, so that a missed call is refused. Compare file handles, which tell subvolumes apart.

**Test.** `root_from_after_start_is_swapped_unseen.py`, which is expected to fail.
