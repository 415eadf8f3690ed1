# Batches from one growing file cost quadratic reading

**Found by** tests of the fixes to sources.

**How it showed.** A producer appended to one file, and added each extent as a batch. The sender read 20 GB to send 200 MiB, and 361 GB to send 600 MiB from a file that stayed open.

**Cause.** It is the cost of [keeping two versions of one file out of a coflow](rewritten-source-completes-with-old-bytes.md): each batch finds the file changed.

**Fix.** A source keeps the lengths that its files first had. A new source, or a doubt, has it checked only if that names bytes which it may have seen. Bytes past the old end were in no earlier
version, so each flow has what its file held when it was named. The sender remembers below which offset a check is still owed, for a later source that goes back there.

To skip the check for any file that has grown would miss one that was rewritten with more bytes. One check at the seal would be linear too, but a sender that died before it would leave two versions unchecked.

**Cost.** 8 bytes for each extent, and 16 more for each path. A producer that is several batches ahead of its calls has each of them checked that many times.

**Tests.** The script `appended_file_is_read_again_for_every_batch.py`, in which the sender now reads 200 MiB to send 200, and `a_batch_that_goes_back_in_a_grown_file_has_the_earlier_ones_checked`.
