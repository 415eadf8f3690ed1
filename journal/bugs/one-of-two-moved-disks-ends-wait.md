# Moving back one of two disks ended the wait for both

**Found by** reading the fixes to the store. A later test showed it.

**How it shows.** A lone host's two disks have their files moved to c and d. It completes a coflow on c alone. With only d's files moved back, it starts on the first two, and calls that coflow `not_found`.

**Cause.** Any carried journal that was not itself waiting ends every wait.

**Fix.** A copy ends only the waits for its own tag and for those of [its `took-` files](twice-moved-journal-is-awaited.md).

**Cost.** A journal that went on in another directory with no `took-` file does not end the wait when it is moved back. That is one that was copied by hand, or taken up by a development build from before those files.
The host then answers `unavailable` until the operator removes the `stopped-` file. 0.3.0 leaves no such file, so an upgrade does not wait.

**Test.** `one_of_two_moved_disks_ends_wait.py`, which gives `not_found` without the fix.
