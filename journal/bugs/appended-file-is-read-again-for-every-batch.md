# Batches from one growing file cost quadratic reading

**Found by** the tester of the fixes to sources.

**How it showed.** A producer appended to one file, and added each extent as a batch. The sender read 20 GB to send 200 MiB, and 361 GB to send 600 MiB from a file that stayed open.

**Cause.** It is the cost of [keeping two versions of one file out of a coflow](rewritten-source-completes-with-old-bytes.md): each batch finds the file changed.

**Still open.** To skip the check for a file that has only grown would miss one that was rewritten in place with more bytes. One check at the seal would be right and linear, but senders do not hear of the seal. Neither was tried.

**Test.** The script `appended_file_is_read_again_for_every_batch.py`, which is expected to fail.
