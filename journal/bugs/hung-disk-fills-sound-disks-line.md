# One hung disk fails coflows that use only a sound one

**Found by** tests of the fixes to sources.

**How it showed.** Twenty flows each joined a block from a sound disk and one from a hung disk. A later source on the sound disk, not in the cache, failed with `source_missing`. In 0.3.0 it stalled.

**Cause.** A burst waits in the line of its first cold device, and can hang on its second. Sixteen such fill the sound disk's line.

**Fix.** A cursor shows which device it is in, and since when. A read that has been in one file for 250 ms moves to that device's line. A burst whose turn comes, and that needs a disk on which more reads hang than
on its own, goes to that disk's line. Without that second rule the sound line would feed the dead disk all 64 threads.

One line for all bursts of several disks would cut a host of twelve disks from 24 reads at once to two. A line for each set of disks would let one dead disk take every thread.

**Cost.** A clock reading for each extent. While 16 reads hang on a disk, fragmented bursts that need it wait too, even if their bytes are cached.

**Tests.** The script `hung_disk_fills_sound_disks_line.py`, and `bursts_that_hang_on_their_second_disk_count_against_that_one`.
