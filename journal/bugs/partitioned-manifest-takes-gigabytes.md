# One manifest with `partitions` took 2.3 GiB before it was refused

**Found by** the tester of load.

**How it showed.** A body of 16 MB had 150 shuffles of 2,000 by 2,000.

**Cause.** Each sender gets a copy of its shuffle's bounds. Flows were counted for each shuffle before that, and for the batch only afterwards.

**Fix.** The batch's flows are counted first. The daemon's peak was 101 MiB.

**Test.** The script `partitioned_manifest_takes_gigabytes.py`.
