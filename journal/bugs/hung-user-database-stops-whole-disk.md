# While the user database hung, one coflow stopped all sources on a disk

**Found by** tests of the fixes to sources.

**How it showed.** One coflow named 20 files that its user read through a group. Within 4 s no source on that sound disk could be opened, and root's coflow failed.

**Cause.** A thread asks the database while it has [a place on the file's device](dead-mount-stops-all-openings.md), and the coflow got a new thread every 250 ms.

**Fix.** While a question has taken over 250 ms, only four may be in progress. The other sources that need one are tried again later.

**Limit.** Sixteen coflows that all ask within the first 250 ms still fill the device, as they took all the threads in 0.3.0.

**Test.** The script `hung_user_database_stops_whole_disk.py`.
