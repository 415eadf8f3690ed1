# Founders whose disks are only unmounted found the cluster again

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** Within the founders' hour, three hosts got a second disk, and their first were not mounted at that restart. A complete coflow was `not_found`, and its ID was admitted again and cancelled.

**Cause.** A start with no records obeyed the `founder` file, though it knew that a disk was missing.

**Fix.** Such a start founds nothing, and warns. Once the disk is read or given up, the daemon [starts again](late-disk-leaves-host-empty.md), unless a peer has given it a chain.

**Cost.** A new cluster whose founders all miss a disk waits for one of them to get it or give it up.

**Tests.** `late_disk_founds_cluster_again.py`, `founder_waits_for_its_missing_disk.py`.
