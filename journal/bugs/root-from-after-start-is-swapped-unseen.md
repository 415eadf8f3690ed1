# A root that appeared after the start is swapped unseen

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** A root was made after its daemon's start. The sender missed a call, and the root was swapped and gained an entry. The coflow completed with the other file's bytes. So it did once for two Btrfs subvolumes with files ten minutes old, which no test shows.

**Cause,** by the tester's reading. `note_roots` runs only at the start, and skips a missing root. So the next daemon takes the new directory for the first. Tenants' roots from a reload are not noted either. And `last_swap` compares only inode numbers, while every subvolume has 256.

**Fix.** A root that is missing at the start, or comes with a reload, is recorded as unseen, so its first sight counts as a change. The record is saved at each change. It has the device too where that is anonymous, which tells subvolumes apart.
The root itself is also covered by [its times and its parent's](new-entry-hides-swapped-root.md).

**Cost.** A late root in a bind mount fails a sound file, if the first call that names it is missed.

**Test.** `bytes/missed_call_sends_other_directory.py`. Without the fix its Btrfs case gave `source_missing`, since the file was young. We did not wait the ten minutes for wrong bytes.
