# A writer that no lease shows can mix two versions

**Found by** the second tester of the fixes to sources. **Not fixed.**

**How it shows.** A call is answered while the sender still reads a file on overlayfs. A writer maps the file, closes its descriptor and rewrites half. The coflow completes with 1 MiB of each version. On ramfs any writer does that.

**Cause.** A map holds the upper layer's file, and the lease is on the overlay's. ramfs refuses every lease with `EINVAL`.

**What failed.** I looked for another sign of the map, on Linux 7.3:

| Sign | Result |
|---|---|
| A lease on the overlay's file | Granted |
| A lease through the daemon's own map, in `/proc/self/map_files` | Granted |
| The status-change time | A store to a dirty page does not move it |
| A lease on the upper layer's file | Refused, as it should be. But that file is outside the roots, and a container cannot reach it |

**Left to try.** Treat every such file as having a writer during its call, so that the call waits for its digest. That was not built. It would hold calls on overlayfs and NFS for up to 10 s, past Spark's patience, and would not help a late
source or a sender that misses the call. There a half-written file looks like a finished one, and the only safe course is to refuse all that declare no `crc32c`.

**Tests.** `overlay_hides_mapped_writer.py` and `file_system_without_leases_hides_writer.py` are expected to fail.
