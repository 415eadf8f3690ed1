# A read that hung for over a minute gave `data_lost`

**Found by** work on [the fix for hung disks](hung-disk-blocks-all-reads.md), who recorded it as a cost.

**How it showed.** One of several disks hung, and the source was gone. After a minute readers got `data_lost`, though the flow could be read once the disk answered. 0.3.0 had them wait.
Reading the code showed two more of the kind. A disk that hung at a start gave `data_lost` at once. And a disk whose every read took over 10 s could never be read, since each read was given up on before it ended.

**Cause.** A time limit stood for proof that a disk was dead.

**Fix.** No limit does. The host turns `data_lost` into `unavailable` while a read hangs, while a disk that hung at the start has not been read, and for 3 s after either, in which a refusal may still be on its way.
A read that ends late shows that the disk is slow and not dead, so for a minute its reads get a minute, as on a lone disk.

We considered doubting only the flows on that disk. But a disk that hung at the start may have flows that the journal lacks, and a flow's proof may need any other flow of its coflow.

**Cost.** While a disk hangs, a flow that is truly lost on the same host also gives `unavailable`, with both causes. A disk that hangs again within a minute of a stall holds its readers for up to that minute.

**Tests.** `one_stuck_read_loses_whole_disk.py`, `a_disk_whose_reads_take_longer_than_the_patience_can_be_read`, `a_start_goes_on_without_a_disk_that_hangs_and_takes_it_up_later`, and the test in `watch.rs`.
