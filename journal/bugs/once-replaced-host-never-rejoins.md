# A host that was replaced long ago keeps a vigil at every empty disk

**Found by** tests of the fix for replaced live hosts.

**How it showed.** Host 2 of three had been replaced. Later it got an empty disk while host 1 was down, and made no session until that was back. A regression of bb370d8e.

**Cause.** A `former` line in the key file starts a vigil. Only the data disk says that the cluster has accepted the machine.

**Fix.** A peer's answer to a notice says whether it has had a session with the key that it lists. A machine makes none in a vigil, so that shows that its vigil has ended before.

**Still open.** Peers keep this in memory. If all live ones have restarted since they met the host, it waits again, and for every dead host if it was replaced with a rack (`restarted_peers_forget_replacement.py`, expected to fail). The warning names the way out, which is to delete the `former` lines.

**Test.** `tests/faults/stopping/once_replaced_host_never_rejoins.py`, which fails without the fix.
