# One hung disk fails coflows that use only a sound one

**Found by** the tester of the fixes to sources.

**How it showed.** Twenty flows each joined a block from a sound disk and one from a hung disk. A later source on the sound disk, not in the cache, failed with `source_missing`. In 0.3.0 it stalled.

**Cause.** A burst waits in the line of its first cold device, and can hang on its second. Sixteen such fill the sound disk's line.

**Still open.** One line for all bursts of several disks would cut a host of twelve disks from 24 reads at once to two. A line for each set of disks would let one dead disk take all 64 threads. Neither was tried. A stuck read should instead be charged to the device that it is in, which needs the cursor to say so.

**Test.** The script `hung_disk_fills_sound_disks_line.py`, which is expected to fail.
