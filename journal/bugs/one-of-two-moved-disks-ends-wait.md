# Moving back one of two disks ended the wait for both

**Found by** the tester of the fixes to the store, by reading. The developer of the store showed it.

**How it shows.** A lone host's two disks have their files moved to c and d. It completes a coflow on c alone. With only d's files moved back, it starts on the first two, and calls that coflow `not_found`.

**Cause.** Any carried journal that was not itself waiting ends every wait.

**Still open.** A copy could end only the waits for its own tag and those of [its `took-` files](twice-moved-journal-is-awaited.md). That was not tried. Journals that were copied by hand have no tag, and earlier builds left no such files, so both would wait for ever.

**Test.** `one_of_two_moved_disks_ends_wait.py`, which is expected to fail.
