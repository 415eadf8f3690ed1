# After a change of keys, a host refused its own disk

**Found by** tests of the operator's tools. It came with [the `key-` files](foreign-directory-is-accepted.md).

**How it showed.** Keys were replaced by reloads. The next start had a new disk, and the old one was mounted late. That was refused as another store's, and then the daemon did not start.

**Cause.** Only a start marked directories with keys, so the old disk had only the old one and the new disk only the new.

**Fix.** [A reload marks them too](foreign-directory-passes-with-no-state-directory.md).

**Test.** `rekey_disowns_own_disk.py`.
