# Reads of partitions ignored the limit on readers' buffers

**Found by** a tester of the API and its guards.

**How it showed.** 400 reducers of 20,000 partitions took a daemon from 40 MiB to 1.4 to 1.8 GiB, for 240 MB of data.

**Cause.** A read loaded each flow's index from its start up to the last wanted entry, 64 flows at a time, and held that whatever room it was given.

**Fix.** It needs three entries of each flow. It reads those, with the gaps between them if they are under 16 KiB, since the store checks a whole extent for each span. The thread that reads them picks the entries out, so no waiting reader holds any of those bytes. The same reducers now take the daemon to about 150 MiB.

TIMES

**Tests.** `partition_reads_pass_memory_limit.py`, `few_bytes_of_any_index_say_where_the_partitions_are`.
