# Where `/sys` said nothing, coflows completed with zeros or older bytes

**Found by** the tester of conditions in the field.

**How it showed.** With `/sys/dev/block` masked, a disk that dropped out and was mounted again gave a flow of zeros and an empty one. With no `warning_count`, as before Linux 5.9, a failed writeback gave older bytes.

**Cause.** A mount that could not be named passed for the same mount, and a count that could not be read passed for 0.

**Fix.** Unless both of its counts can be read, ext4 is treated like a file system that has none. So no kernel is refused, and a source that has a sum is sent as ever. See [the reasons and the cost](../bytes-of-the-call.md).

**Test.** `bytes/masked_sysfs_completes_with_zeros.py` and `bytes/uncounted_writeback_sends_older_bytes.py`.
