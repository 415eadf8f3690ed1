# A restored directory hid the coflows of its original

**Found by** a reading of the store. The developer of the store showed it.

**How it showed.** A host ran on a copy of its directory, and then had the original listed beside it. The coflows that only the original knew answered `not_found`, and still did once the copy was taken off the list.

**Cause.** Both journals had the same life, so the original's passed for a lagging copy, and was overwritten.

**Wrong guess.** That the segments' names would collide. The longer file is used, and each start skips to new numbers. A copy that the host never ran on did no harm.

**Fix.** If more directories have the latest journal's life than its last start had disks, all the others are read as returned disks.

**Cost.** That start begins a new life, and reads each journal.

**Still open.** A host of several disks that runs on copies of them all, and then on some copies and some originals, has as many directories as before. The originals' journals are overwritten. One whose count is from an earlier start could be read as returned too, which was not tried: a crash during a start leaves the same.

**Tests.** `restored_directory_hides_its_original.py`, and `copy_of_one_disk_hides_originals.py`, which is expected to fail.
