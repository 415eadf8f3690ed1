# Sixteen coflows on dead mounts stopped every later source

**Found by** tests modelled on field reports.

**How it showed.** Sixteen coflows named files on two hung mounts, and were released. No source of that host opened afterwards.

**Cause.** Each hung opening kept one of 16 threads, and its coflow's whole backlog with it. There was no deadline.

**Fix.** A thread takes one step out of a backlog, and holds no lock while it works. A stint that lasts 250 ms no longer counts among the 16, and its coflow goes on with another thread.
`source/visits.rs` lets only 16 threads into one device, so that a stream of coflows on a dead mount cannot take all 256. The device is that of the longest part of the path that the kernel has cached.

My first version took a full device for a fault, which began the opening again. Sixteen threads on a disk that is merely slow would then have cost the other sources their progress, and at last their coflows.
They now wait their turns, and fail only if no thread has left the device for the host timeout. It also counted a link to a dead mount against the link's own device.

**Tests.** The scripts `dead_mount_stops_all_openings.py` and `slow_mount_fails_no_source.py`, and `a_path_counts_against_the_device_that_its_links_lead_to`.
