# Mending a disk let its host leave without moving that disk's flows

**Found by** the testers of the operator's tools and of the record.

**How it showed.** `leave` rightly waited for a disk that was away. Four seconds after it was mounted, the host could be stopped, and its flows were lost.

**Cause.** The leaver counted as level with its heir by the flows that it could read. Only the store's doubt held it back, and that ended 3 s after the mend, though nothing had read the flows again.

**Fix.** Each copy that is set aside records whether its last read failed on disks that worked. If not, the host is needed, and reads it again until that is known.

**Tests.** `mended_disk_lets_host_leave_with_its_flows` and `leave_drops_flows_once_late_disk_is_mounted`.
