# A sender that had missed a call sent another directory's file

**Found by** the tester of the fixes to sources.

**How it showed.** After the answer, another attempt's directory was renamed into place, or a link was pointed at it. The coflow completed with that attempt's bytes.

**Cause.** Only the file was dated, and it was older than the call.

**Fix.** Each link and directory on the path is dated too. That costs a `stat` or two for each, in openings over 25 ms after their call, and a new mode on a directory can fail a sound file.
At first a directory that had gained an entry after its rename still passed, since its times are those of any busy directory. But a rename also changes the parent, so below a root it is now refused if both have changed since the call.
That fails a sound file whose sender missed the call, if it lies in a busy directory within a busy directory.

**Test.** `bytes/missed_call_sends_other_directory.py`.
