# An older disk on the list ended the wait for a moved journal

**Found by** tests of [that wait](start-on-used-disk-before-move-fails-complete.md).

**How it showed.** A lone host was started before a move back, with a disk on its list that had been removed earlier. A complete coflow was reported failed.

**Cause.** Any directory of another life was taken to have the journal that went on, even one of an earlier life.

**Fix.** Only one that has seen a later start is.

**Cost.** If the stale directory has had as many starts, to list the live one beside it did not end the wait, until [a marker told](listed-journal-is-awaited.md).

**Test.** `older_disk_hides_moved_journal.py`.
