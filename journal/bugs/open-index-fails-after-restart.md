# A restart failed a shuffle whose index was left open

**Found by** further tests of the fixes to sources.

**How it showed.** The data file was closed and the index was open. The sender restarted in mid-transfer, waited for the index's writer, and failed the coflow.

**Cause.** Digests were taken only if a file that gives bytes was not quiet. So no sum was stored, and after the restart there was nothing to compare. An open file from which an empty range is taken had the same fault.

**Fix.** A writer of any of a source's files has the digests taken.

**Cost.** Such a source is read twice, and its call waits for the first pass.

**Tests.** `a_writer_of_a_file_that_gives_no_bytes_has_digests_taken_too`, and the script `open_index_fails_after_restart.py`.
