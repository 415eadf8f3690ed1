# A sender that had missed a call sent another directory's file

**Found by** the tester of the fixes to sources.

**How it showed.** After the answer, another attempt's directory was renamed into place, or a link was pointed at it. The coflow completed with that attempt's bytes.

**Cause.** Only the file was dated, and it was older than the call.

**Fix.** In part. Each link and directory on the path is dated too. That costs a `stat` or two for each, in openings over 25 ms after their call, and a new mode on a directory can fail a sound file.
A directory that gains or loses an entry after its rename still passes: its times are those of any busy directory. Refusing those would fail most missed calls under a shuffle directory, and has not been tried. `await_senders` rules it out.

**Test.** `bytes/missed_call_sends_swapped_directory.py`. `bytes/new_entry_hides_swapped_directory.py` is expected to fail.
