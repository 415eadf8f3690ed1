# A sender that had missed a call sent bytes stored through a later map

**Found by** work on the fixes to sources.

**How it showed.** A file on tmpfs was mapped and rewritten after the answer. The coflow completed with the later bytes.

**Cause.** On tmpfs, a store to a page that has been read through its map moves neither of the times that were compared.

**Fix.** Making a map does move the access time, if that is not yet later than the file's last change. So on tmpfs only such an unread file is sent. The daemon's own reads leave that time alone, where it may ask for that.
A sound file that somebody has read now fails a missed call. Refusing all of tmpfs would also catch a program that maps with `O_NOATIME`, but would fail every missed call there.

**Left.** A store through such a map moves no time, and once its writer has gone the file is the one that the same store before the call would have left. So only that refusal would do, and we chose to keep sending sound files.

**Test.** `bytes/missed_call_sends_mapped_bytes.py`.
