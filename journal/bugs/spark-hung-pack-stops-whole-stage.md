# A pack on a hung disk stopped a whole Spark stage

**Found by** tests of the clients.

**How it showed.** Writes hung on one worker's Spark disk after the maps had ended. Stock shuffle passed, since the reducers wrote nothing. With the plugin no task on any host ended until the disk answered.

**Cause.** An executor told the driver every second that each unfinished pack was under way, whether or not it had moved, and every task waits for the packs.
Reading the code gave a second cause: Spark makes a file's subdirectory under a lock that every read of that disk needs, so a pack that hung there would stop the executor's reads too.

**Fix.** A pack is reported only if it has used a map's file since the last report, or waits for a thread while another pack moves. So the driver gives it up after the patience.
Paths are computed without Spark's lock. Before Spark is asked for a missing subdirectory, an empty file is made and deleted beside it, so that a hung disk holds only the pack's thread.

**Cost.** Each packed stage waits for the patience while the disk hangs. A pack that stands still for that long on a slow disk is passed over, and its outputs are sent map by map.
A disk that begins to hang between the empty file and the subdirectory still holds Spark's lock, as it would for any of Spark's own writes. Making the subdirectory without the lock was rejected: Spark checks for it and then creates it, and a task that lost that race could fail.

**Test.** `clients/spark/ordeals pack_hangs`, which leaves the pack's subdirectories missing. Without the fix the job had not ended after 100 s.
