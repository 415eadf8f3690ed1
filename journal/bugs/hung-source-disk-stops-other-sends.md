# One hung source disk froze the sender

**Found by** tests modelled on field reports.

**How it showed.** A disk of sources hung with a full queue. After a coflow named 14 files on it, the sender gave no answer, and a coflow from a sound disk failed with `host_lost`.

**Cause.** A read with `RWF_NOWAIT` still starts readahead, and sleeps if the queue is full. Each new file took one more worker.

**Fix.** A file's first read is now always [an opener's](reused-device-number-mixes-versions.md), and one that is not cached then never goes to a worker. A file that is cached only in part can still hold one. So the last worker
that is free does not touch a source: it hands its burst to the waiters, in the line of the source's disk. Marking the whole device as cold would not do, since all the workers enter before any is seen to hang.

**Cost.** While all the other workers are sending, a burst takes a trip to another thread. While they hang, every burst does.

**Tests.** The scripts `hung_source_disk_stops_other_sends.py` and `hung_reads_freeze_sender.py`.
