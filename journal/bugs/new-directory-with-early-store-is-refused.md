# A host's own moved files were refused as another store's

**Found by** work on the store, in 4 of 60 random runs of moves, starts and crashes. The other 56 read every flow.

**How it shows.** A host was started on an empty disk, and so has two stores. One's files are moved to a new directory, which is listed beside the other. The start fails, and nothing is lost. Its message used to offer to empty that directory. It now says that this would destroy flows, and what to do instead.

**Cause.** Two lineages are [joined by the host's keys](early-start-disowns-own-disk.md), and the `key-` files do not go along with the segments.

**Still open.** A start on the new directory alone gives it the keys. To admit any carried journal would let a foreign one [oust the host's own](foreign-directory-ousts-own-disk.md). The keys could go along under names that match `segment-*`, which was not tried.

**Test.** `new_directory_with_early_store_is_refused.py`, which is expected to fail.

**Later.** Format 4 ended what this leaves open, and replaced the code that it names: [journals name their ancestors](../journals-with-ancestors.md).
