# A lone host forgot a complete coflow when its disks took turns

**Found by** tests of the store.

**How it showed.** A cluster of one host ran on each of its two disks alone. With both back, one of two complete coflows gave `not_found`.

**Cause.** Records came only from the latest journal. A returned disk gave its flows, and its journal was then overwritten. A larger cluster hid that, since the other keepers remember.

**Fix.** Before that journal is overwritten, `missed_records` adds what only it has: last records, tombstones, and registers with a later value. A merge key by key would bring back what was deleted, so a register stays out if it has been released,
if its tombstone may have been dropped, or if the host list has changed. The promise is the higher of the two. A lone host's two histories have unrelated ballots, so there a verdict comes first, and then the longer log.
A disk that returns while the daemon runs hands the same to the keeper, which takes only registers for which it has no value.

While a disk was away, a lone host still answered as from an older one: see [lone-host-answers-without-its-later-disk](lone-host-answers-without-its-later-disk.md).

**Tests.** `lone_host_forgets_disk_in_turns.py`, `lone_host_forgets_disk_that_returns.py`, `a_release_that_only_a_returned_disk_knows_is_kept`, and `a_register_returns_unless_it_was_released_handed_over_or_overtaken`.
