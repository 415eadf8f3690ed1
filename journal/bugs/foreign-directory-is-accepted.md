# A store that began with a disk missing took another store's directory

**Found by** following up earlier suspicions.

**How it showed.** A host first started with one of two disks missing. It then accepted a directory from an earlier cluster.

**Cause.** Such a store draws no lineage, since the missing disk may have the rest of it, and so matched any. Nothing in a journal tells the two cases apart.

**Fix.** Each directory keeps an empty file for each public key that its host has had. Where a lineage is missing, two directories with no key in common are refused. To derive the lineage from the key would have refused every older disk after a change of keys.

**Left.** A directory of 0.3.0 has no such file, and passes. If keys were changed since the last start, and a disk then returns to a store that began without it, it is refused, with what to do.

**Tests.** `foreign_directory_is_accepted.py`, and `a_store_that_began_with_a_disk_missing_takes_only_its_own_hosts`.
