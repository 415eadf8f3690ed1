# Another store's directory was adopted while the host's own disk was away

**Found by** tests of the store's fixes.

**How it showed.** A host started with its own disk unmounted, and another cluster's disk in its second slot. It served that cluster's flow, denied its own coflow, and at the next start named its own disk as the one to empty.

**Cause.** Directories were compared only with each other, so a lone one always passed. It was then given the host's key.

**Fix.** The state directories remember the store's keys. A start with a disk missing refuses directories that have neither one of those nor a present key, before it marks them. The present keys alone would not do: `rekey` replaces them with no restart, so a host with a dead disk would then refuse its sound ones.

**Cost.** Disks that are moved to a machine with other keys and a used state directory are refused while one of them is missing. The message says what to do.

That left [hosts with no state directory](foreign-directory-passes-with-no-state-directory.md).

**Tests.** `foreign_directory_ousts_own_disk.py`, and `another_stores_disk_is_refused_while_the_hosts_own_is_missing`.
