# `finish` said `complete` for a host that had died before the call

**Found by** a tester of the connectors.

**How it showed.** A host that had mapped and received was killed up to 0.7 s before `finish`. Its partition's read waited 60 s and gave `host_lost`, and no map could be written again.

**Cause.** `finish` sealed unless the status showed a silent host, which takes about a second. The verdict took the dead host's earlier word.

**Fix.** It seals only once each receiver has answered a trial coflow of no bytes, or else an inventory. The inventory is second, since a wide shuffle's has a range for each map and host.

**What remains.** A host that dies during the call, within a second of the verdict, counts as lost afterwards.

**Test.** `test_so_it_does_if_the_host_has_only_just_died`.
