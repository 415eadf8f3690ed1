# A copy whose files are moved to its original loses one side's coflows

**Found by** tests of restores. Partly fixed. No regression: `2f404a33` and 0.3.0 fail too.

**How it showed.** A stopped lone host's directory was copied with `cp -a`, and the host ran on each. The `segment-*` files of one were then moved to the other. One side's complete coflows answered `not_found`,
also after a restart. Their bytes were still on disk 8 s later. It passes if both are listed together once before the move.

**Cause,** by reading. Both journals have one life. `carry::others` reads only copies of another lineage or life, and `list` in `recover.rs` does not count carried copies when it looks for a copied directory. So the losing journal is dropped.

**Fix.** `carry::others` also reads a copy of the same life if it uses a segment that is in the directory and is a stranger to the lead. Each start numbers its segments at random, so the two sides' differ.
Such a start doubted its journal already. Moves in either direction, and of both to one new directory, now keep both sides' flows and releases, also after a kill.

**What still fails.** If one side's files go to a new directory that is listed beside the other, each directory has one journal, so `carry::others` sees none, and one side's coflows and releases are still forgotten.
By reading, so are the records of a side that has no segment of its own in use.

**Not tried.** `list` could take a directory with a stranger for forked whenever a journal was carried. That also changes how segments that were moved after a crash are read, and there was no time to test it.

**Cost.** Such a start reads one more journal.

**Tests.** `moved_copy_hides_its_original.py`, which gave `not_found` before the fix, and `copy_moved_beside_its_original_is_hidden.py`, expected to fail.

**Later.** Format 4 ended what this leaves open, and replaced the code that it names: [journals name their ancestors](../journals-with-ancestors.md).
