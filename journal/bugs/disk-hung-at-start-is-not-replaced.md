# A disk that hung at the start could not be replaced

**Found by** tests of the store's fixes.

**How it showed.** A daemon started without a disk that hung before its directory could be opened. A new disk at that path stayed empty.

**Cause.** [The check for a replacement](hung-disk-is-not-replaced.md) knew the old mount only from the open directory.

**Fix.** Each attempt to open it first notes the mount that the kernel's table lists for its path. An attempt that ends after the disk was let go is refused, so that it cannot put the old one back.

A path that reached its disk through a link was at first not found in that table, and to follow the whole link touches the disk that hangs. So it is followed one name at a time, and the mount is noted again before each step.

**Tests.** `disk_hung_at_start_is_not_replaced.py`, `linked_disk_hung_at_start_is_not_replaced.py`.
