# After a restore, reads of a moved flow hung

**Found by** the tester of the operator's tools.

**How it showed.** The keepers were restored from before a move, while the old receiver ran on. It stayed `copying`, and reads got no answer.

**Cause.** It remembered that it had been relieved, and took no bytes.

**Fix.** A share that no longer says so makes it join afresh.

**Tests.** `restore_hangs_reads_of_moved_flow`.
