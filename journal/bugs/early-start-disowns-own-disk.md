# After a start before the move, a host refused its own live disk

**Found by** tests of the operator's tools.

**How it showed.** A host was started on a new disk b, and only then given a's segments. When a was later listed beside b, the daemon refused b, and said to empty it.

**Cause.** The start on the empty b drew a new lineage, and a kept the old one. Of the two, a had the higher count, which across lineages only counts starts.

**Fix.** Directories of two lineages that share a key of the host are one store, and are merged like disks that took turns. To have b take a's lineage would have disowned any disk that b had been listed with before.
A start also counts on from the highest journal that it merges, so the disk that was left does not lead.

**Left.** Two stores that both numbered their segments from 0, as 0.3.0 did, are still refused.

**Test.** `early_start_disowns_own_disk.py`.
