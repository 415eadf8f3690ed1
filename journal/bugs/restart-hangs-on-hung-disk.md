# The daemon's restart of itself hangs while any disk hangs

**Found by** the tester of the operator's tools. 0.5.0 does not [start again](late-disk-leaves-host-empty.md).

**How it showed.** One disk hung, and the disk with the journal came late, or the hung one was given up. The daemon stayed in `exec` with no socket until the disk answered.

**Cause.** `exec` waits for the other threads to die, and one that waits for a device cannot. To exit would not do either, since that thread keeps the ports.

**Fix.** If the closed store has left a call on a disk that hangs, the daemon closes its connections and boots again without `exec`. The new store never touches that directory, since the old write may yet land.

**Wrong guess.** That the disk would count as hung by then. A start gives up on a call without counting its ticks, so such calls are asked for as well.

**Cost.** That directory stays out of use until the next restart, even if it answers or is replaced. The old boot's idle threads stay. A call that has hung for less than 10 s outside the store's jobs, or [one on a root](restart-hangs-on-replaced-hung-disk.md), can still hold up `exec`.

**Tests.** `restart_hangs_on_hung_disk.py`, also with `--give-up`.
