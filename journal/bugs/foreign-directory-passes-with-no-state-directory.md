# With no state directory, another store's directory was still adopted

**Found by** work on [the first fix](foreign-directory-ousts-own-disk.md).

**How it showed.** As there, on a host with no `$STATE_DIRECTORY`.

**Cause.** Keys were compared only if a state directory remembered some, since a reload can replace them all and did not mark the directories.
Fixing that was not enough. Nothing remembered the mount point of the host's own disk either, so it passed for an empty disk and not a missing one.

**Fix.** A reload marks the directories with its keys. A start with a disk missing or empty refuses directories that have none of the host's.

**Cost.** With no state directory, a host whose keys were all replaced while it was stopped does not start if a disk is also missing or new. The message says what to do.
So it is if they were replaced after a roll-back to 0.3.0, which marks nothing. We tried a change of keys under 0.3.0 and then an upgrade, with one host and three, with and without a new disk and an earlier roll-back.
Only the two cases with both were refused, and all eight served their flow, those two once the `key-*` files were removed.

**Left.** A host takes directories that are all of one other store, with the same host number. That cannot be told from a change of its own keys.

**Tests.** `foreign_directory_passes_with_no_state_directory.py`, and `another_stores_disk_is_refused_while_the_hosts_own_is_missing`.
