# A removed host took joining machines for itself

**Found by** a reading of the manual, which admitted it.

**How it showed.** A removed founder ran again on its old disk, and was still one of two seeds. Under 0.5.0, four of eight new machines joined it.

**Cause.** A seed proves only that it knows what every host stores of the token, and a machine took the first answer.

**Fix.** The machine asks its other seeds about the number that it was given, and keeps only the hosts that two seeds name with the same keys. If others answer and none confirms, it exits with the cause.

**Cost.** A join takes one more handshake or a few, and 0.75 s more if no other seed is up. It fails while the only other seeds that answer are cut off from their cluster, or false.

**Tests.** `removed_seed_poses_as_cluster.py`.

**Left.** The removed host still passes if no other seed answers (`only_seed_poses_as_cluster.py`), or to a host that has lost touch. All that such a machine knows is from before the removal, and the removed host can say all that it could then. It would take a quorum's signatures on every epoch, which needs signing keys and a new chain. To demand two seeds would keep a cluster of one from growing. A new token shuts it out.
