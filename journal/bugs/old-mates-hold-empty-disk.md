# One dead host keeps a host of a once-replaced rack out after it loses its disk

**Found by** tests of the fix for replaced racks. **Not fixed.** It is a regression from `e3635a3a`, and costs availability only.

**How it shows.** One rack of three was replaced long ago. After a power cut one host stays down, and one of that rack has an empty disk. It has no peers until its `host.mates` is deleted.

**Cause,** by reading. `host.mates` never expires, and peers keep in memory only that they [have met the host](once-replaced-host-never-rejoins.md). So every start on an empty disk is taken for the rack's replacement.

**Why it stays.** No fix was tried. Peers would have to store whom they have met. The commit stays because [the bug that it mends](paused-host-revives-replaced-rack.md) gave two verdicts, and the warning names a way out of this one.

**Test.** `old_mates_hold_empty_disk.py` is expected to fail.
