# Sixteen coflows on dead mounts stopped every later source

**Found by** the tester of field reports.

**How it showed.** Sixteen coflows named files on two hung mounts, and were released. No source of that host opened afterwards.

**Cause.** Each hung opening kept one of 16 threads, and its coflow's whole backlog with it. There was no deadline.

**Fix.** A thread takes one step out of a backlog, and holds no lock while it works. A stint that lasts 250 ms no longer counts among the 16, and its coflow goes on with another thread.
`source/visits.rs` lets only 16 threads into one device, so that a stream of coflows on a dead mount cannot take all 256. The device is that of the longest part of the path that the kernel has cached.

**Limit.** A path that ends in a link to a dead mount is counted against the link's own device.

**Test.** The script `dead_mount_stops_all_openings.py`.
