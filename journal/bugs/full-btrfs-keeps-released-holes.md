# A full Btrfs kept the released parts of shared segments

**Found by** the tester of the fixes to the store. 0.3.0 does it too.

**How it shows.** On a Btrfs that was made with `--mixed` and that another program has filled, three of four flows are released. Their space stays used, since each segment also has bytes of the fourth.

**Cause.** Not traced. Presumably a punch needs room for metadata there.

**Still open.** No fix was tried.

**Test.** `full_btrfs_keeps_released_holes.py`, which is expected to fail.
