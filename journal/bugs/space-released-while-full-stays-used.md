# Space that was released on a full disk stayed used

**Found by** tests of the store.

**How it showed.** Live flows held 16 times their size, 20 s after another program had freed the disk.

**Cause.** A compaction forgot its segments when it took them, and failed for lack of space.

**Fix.** It takes none that it has no room for, and puts them back if it fails. Each tidying tries again.

**Tests.** `space_released_while_full_stays_used.py`, and `what_was_released_on_a_full_disk_is_compacted_once_there_is_room`.
