# A read-only copy makes its host wait at every start

**Found by** the tester of [the fix](original-disk-vouches-for-restored-one.md) that caused it.

**How it shows.** One of a lone host's directories is a copy that cannot be written. Each start needs `tagflow restore accept` again, even after that disk's removal. No flow is lost.

**Cause.** Its `reached-` files cannot be rewritten, so it shows as a copy for as long as it is listed.

**No fix was tried.** The old bug gave second verdicts, so that fix stays. Take the directory off `storage.dir`.

**Test.** `read_only_copy_waits_at_every_start.py` is expected to fail.

**Since 0.7.0** [the roster of disks](../roster-of-disks.md) has replaced this mechanism and ended what was left, and the tests pass.
