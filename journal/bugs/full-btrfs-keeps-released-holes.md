# A full Btrfs kept the released parts of shared segments

**Found by** tests of the fixes to the store. 0.3.0 does it too.

**How it shows.** On a Btrfs that was made with `--mixed` and that another program has filled, three of four flows are released. Each segment also has bytes of the fourth. The lone host answers 503, and the space stays used, also 10 s after the disk has room again.

**Cause.** Not traced.

**Still open.** No fix was tried.

**Test.** `full_btrfs_keeps_released_holes.py`, which is expected to fail.
