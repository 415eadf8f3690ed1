# Reads of partitions ignored the limit on readers' buffers

**Found by** a tester of the API and its guards.

**How it showed.** 400 reducers of 20,000 partitions took a daemon from 40 MiB to 1.4 to 1.8 GiB, for 240 MB of data.

**Cause.** A read loaded each flow's index from its start up to the last wanted entry, 64 flows at a time, and held that whatever room it was given.

**Fix.** It needs three entries of each flow. It reads those, with the gaps between them if they are under 16 KiB, since the store checks a whole extent for each span. The thread that reads them picks the entries out, so no waiting reader holds any of those bytes. The same reducers now take the daemon to 113 to 156 MiB.

The daemon's CPU seconds, in three alternating runs of a quick build on a busy machine:

| Maps, partitions, and partitions in a read | Before | After |
|---|---|---|
| 1,000, 50 and 1 | 7.1, 6.6, 7.6 | 7.6, 8.1, 6.6 |
| 300, 1,000 and 1 | 4.5, 4.6, 5.2 | 5.5, 4.7, 4.5 |
| 300, 20,000 and 50 | 13.3, 15.5, 16.2 | 6.4, 5.8, 4.6 |
| 100, 20,000 and 5,000 | 0.75, 0.91, 0.80 | 0.62, 0.72, 0.60 |

The first two read the same spans as before.

**Tests.** `partition_reads_pass_memory_limit.py`, `few_bytes_of_any_index_say_where_the_partitions_are`.
