# A lone host answered as from an older disk

**Found by** the work that fixed [disks that take turns](lone-host-forgets-disk-in-turns.md), as a limit of that fix.

**How it showed.** One of a lone host's two disks failed, and work went on. The host then started with only that disk. A cancel failed a complete coflow for good, a released one was back, and an ID was admitted again.

**Cause.** A keeper that starts catches up from its peers. A lone host has none, and so was sure at once, although a disk that it could not read might have later records.

**Fix.** On a lone host such a disk counts as a keeper that is down. Until it has been read, or replaced, the host promises nothing on an ID that was not issued in this boot. The error names the disk.

The disks that are present cannot show that they are the latest: one that fails stops taking writes, and so never learns that it is behind. We considered serving decided coflows, but that undoes a release. We also considered letting the first disk go on alone, but that is the one that may have failed.

**Cost.** After a restart with a dead disk, a lone host's older coflows and clients' own IDs wait until the operator replaces it or takes it off the list. Larger clusters wait for nothing new.

**Tests.** `tests/faults/wrong/lone_host_answers_without_its_later_disk.py`, `lineage::a_lone_host_votes_on_no_older_id_while_a_disk_is_missing`.
