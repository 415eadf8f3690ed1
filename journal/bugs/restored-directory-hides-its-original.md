# A restored directory hid the coflows of its original

**Found by** a reading of the store. A later test showed it.

**How it showed.** A host ran on a copy of its directory, and then had the original listed beside it. The coflows that only the original knew answered `not_found`, and still did once the copy was taken off the list.

**Cause.** Both journals had the same life, so the original's passed for a lagging copy, and was overwritten.

**Wrong guess.** That the segments' names would collide. The longer file is used, and each start skips to new numbers. A copy that the host never ran on did no harm.

**Fix.** If more directories have the latest journal's life than its last start had disks, all the others are read as returned disks.

**Cost.** That start begins a new life, and reads each journal.

**A mix of copies and originals.** A host of several disks that runs on copies of them all, and then on some copies and some originals, has as many directories as before. The originals' journals were overwritten.
A start adds `LEAP` to the count and keeps its remainder, so a journal that merely lags never has a greater remainder than the latest. One that has is now read as returned.

**What failed.** To read every journal from an earlier start as returned. A crash during a start leaves the same, so plain crashes made spares, and both seeded tests in `crashes.rs` failed.

**Still open.** If the side with more starts has also recorded as many changes, or both have had as many starts, the counts are those of a lagging copy, and the other side's journal is overwritten.
To tell them apart, each journal would have to name the starts that it descends from, and how far each had come. That adds to the format, and was not tried.

**Tests.** `restored_directory_hides_its_original.py`, `copy_of_one_disk_hides_originals.py`, and `busy_copy_of_one_disk_hides_originals.py`, which is expected to fail.

**Later.** Format 4 ended what this leaves open, and replaced the code that it names: [journals name their ancestors](../journals-with-ancestors.md).
