# Batches from a preallocated file cost quadratic reading

**Found by** further tests of the fixes to sources. **Fixed** since, by [one check after the last batch](../shared-files.md). This is how it stood before.

**How it showed.** For 200 batches of 1 MiB the sender read the file 203 times.

**Cause.** A source [counted as having seen](appended-file-is-read-again-for-every-batch.md) all of its file's length, and a preallocated file has that from the start.

**What failed.** A file that had a writer counted only up to the end of the extent, and the sender read it twice. That [completed a coflow with two versions](open-file-rewritten-between-batches.md), and was undone.

A file that is being filled looks just like a finished one that was [rewritten in place](rewritten-source-completes-with-old-bytes.md), open or closed. Holes would tell them apart only for
aligned extents of a file that was not filled with zeros.

One check at the seal was weighed and not built. Senders do not hear of the seal, and a sender that has finished may die without failing the coflow, so a check that it still owed would be skipped.

**Tests.** `preallocated_spill_is_read_quadratically.py` and `closed_preallocated_spill_is_read_quadratically.py`.
