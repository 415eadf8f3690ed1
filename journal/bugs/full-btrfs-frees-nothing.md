# On a full Btrfs disk, a release freed nothing

**Found by** tests of the store.

**How it showed.** The released 20 MiB stayed, and `/healthz` gave 503.

**Cause.** Btrfs cannot overwrite in place, so the journal's write fails on a full disk. The rest is [full-disk-blocks-release](full-disk-blocks-release.md).

**Fix.** The same.

**Tests.** `full_btrfs_frees_nothing.py`, and `a_release_frees_space_while_the_journal_cannot_be_written_for_lack_of_it`.
