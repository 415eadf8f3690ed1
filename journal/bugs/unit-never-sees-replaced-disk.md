# Under the unit's advised drop-in, a replaced disk was not taken up

**Found by** tests of the operator's tools.

**How it showed.** A dead disk was replaced at its path, and the daemon went on failing on the old one. No systemd was run: a mount namespace stood for it.

**Cause.** `ReadWritePaths=` binds a directory onto itself, which pins the disk that is there at the start.

**Fix.** [The unit needs no such drop-in](unit-makes-disks-read-only.md). The script now makes the binds only for a unit that would need them.

**Test.** The script `unit_never_sees_replaced_disk.py`.
