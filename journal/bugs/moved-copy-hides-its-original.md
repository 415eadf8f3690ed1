# A copy whose files are moved to its original loses one side's coflows

**Found by** the tester of restores. Open. No regression: `2f404a33` and 0.3.0 fail too.

**How it showed.** A stopped lone host's directory was copied with `cp -a`, and the host ran on each. The `segment-*` files of one were then moved to the other. One side's complete coflows answered `not_found`,
also after a restart. Their bytes were still on disk 8 s later. It passes if both are listed together once before the move.

**Cause,** by reading. Both journals have one life. `carry::others` reads only copies of another lineage or life, and `list` in `recover.rs` does not count carried copies when it looks for a copied directory. So the losing journal is dropped.

**Test.** `moved_copy_hides_its_original.py`, expected to fail.
