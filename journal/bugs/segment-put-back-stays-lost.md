# A segment that was put back was not read

**Found by** tests of the store.

**How it showed.** A segment was missing at a start, and the operator put it back. Reads went on giving `data_lost`.

**Cause.** Only a start or a mend listed the directories, and nothing began a mend.

**Fix.** A read of a segment that is on no disk tries each working one. If it finds the file it reads it, and has that disk mended. A mend now also keeps the frames of such a segment that the journal lacks, which it used to free.

**Tests.** `segment_put_back_stays_lost.py`, and `a_segment_that_is_put_back_is_read_and_in_time_freed`.
