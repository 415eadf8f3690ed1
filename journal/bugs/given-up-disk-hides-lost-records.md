# A disk that is given up let a forgotten batch through

**Found by** the second tester of the membership fixes.

**How it showed.** A lone stable host's two disks failed in turn, and the later one was given up. One coflow completed with a forgotten batch's bytes, and another got a second verdict.

**Cause.** The store reported a disk that was given up just as one that had been read, so the keeper noted no loss. The same went for one that was taken off the list, or replaced by an empty one.

**Fix.** The journal names the disks that later starts must find. A name goes when the running store removes or replaces a disk that it has read, or once the keeper has stored the loss. So no crash hides it.
The names are in the header's list of taken journals, under a start that none has, which keeps format 4 and the way back to 0.5.0.

A first idea was to compare the disks that the last start had used. That forgets after one start, and takes a properly replaced disk for a lost one.

**Cost.** A lone keeper's undecided coflows answer `conflict`, even if the disk had nothing new. The disk that is left cannot know whether the other went on without it.

**A disk that leaves the list** before any start has missed it was exempt at first, so that open coflows could outlast disks that are listed in turns. That let a forgotten batch through, and it now counts too. Four scripts have their disks take those turns under 0.5.0, and still check this release's merge.

Keepers with mates [note the loss too](quorum-starts-on-older-disks.md). A coflow that only that disk had is `not_found`.

**Tests.** `given_up_disk_lets_forgotten_batch_through.py`, `unlisted_disk_lets_forgotten_batch_through.py`, `a_disk_that_goes_unread_is_missed_until_its_journal_is_given_up` and `a_removed_disk_is_not_missed`.
