# A short pause made a source `source_missing`

**Found by** tests modelled on field reports.

**How it showed.** The sender was stopped and continued while it opened a file on FUSE. The coflow failed with "Interrupted system call".

**Cause.** `openat2` was not repeated on `EINTR`, and every unknown error was final.

**Fix.** It is repeated. From any other call, `EINTR` has the source tried again. `ESTALE`, which a network file system gives for a file that was replaced, is now a doubt too, though no test shows that.

**Test.** The script `pause_fails_source_with_eintr.py`.
