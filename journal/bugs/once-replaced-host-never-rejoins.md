# A host that was replaced long ago keeps a vigil at every empty disk

**Found by** the tester of the fix for replaced live hosts.

**How it showed.** Host 2 of three had been replaced. Later it got an empty disk while host 1 was down, and made no session until that was back. A regression of bb370d8e.

**Cause.** A `former` line in the key file starts a vigil. Only the data disk says that the cluster has accepted the machine.

**Test.** `tests/faults/stopping/once_replaced_host_never_rejoins.py`, which is expected to fail.
