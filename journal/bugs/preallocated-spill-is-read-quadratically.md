# Batches from a preallocated file cost quadratic reading

**Found by** the second tester of the fixes to sources.

**How it showed.** For 200 batches of 1 MiB the sender read the file 203 times.

**Cause.** A source [counted as having seen](appended-file-is-read-again-for-every-batch.md) all of its file's length, and a preallocated file has that from the start.

**Fix.** A file that has a writer counts only up to the end of the extent. The sender now reads it twice.

**Cost.** If an open file is rewritten whole, a later batch that names only higher offsets no longer has the earlier ones checked. Each flow has the bytes that its own call named, as with a file that grows.

**Still open.** A file that is closed between batches looks just like a finished one that was [rewritten in place](rewritten-source-completes-with-old-bytes.md), so I kept its check. Holes would tell them apart only for
aligned extents of a file that was not filled with zeros. A file that is filled out of order is checked too, by reading of the code: the sender keeps one offset for each path, and would need a set of ranges.

**Tests.** `what_follows_an_extent_is_of_its_version_only_if_the_file_is_closed`, and the script `preallocated_spill_is_read_quadratically.py`. `closed_preallocated_spill_is_read_quadratically.py` is expected to fail.
