# A source that a failed writeback had emptied completed

**Found by** the tester of the path of a byte.

**How it showed.** A file of 1 MiB on ext4 completed as a flow of 0 bytes.

**Cause.** Signs of a failure were sought only in files that gave bytes.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. Every file needs the proof, whatever it gives.

**Tests.** `bytes/emptied_source_completes_on_ext4`.
