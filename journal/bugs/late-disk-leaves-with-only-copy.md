# A host that starts without its journal leaves with the only copies

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** A host got a second disk, and its first was not mounted at that restart. With the steward paused, `tagflow leave` returned at once, also once the disk was back. Reads gave `data_lost` or `host_lost`. `drain --wait` did the same.

**Cause.** A drain counted only members. Their records were on the missing disk, and a merge does not bring them back.

**Fix.** A draining host also counts flows that have no member, and a disk that its boot has not read. `leave` and both kinds of `drain --wait` go by those counts. `hosts remove --wait` speaks only of votes, and is unchanged.

**Cost.** A host with a listed disk that has been dead since its start must give it up before it leaves, even if it held nothing. A released coflow's flows that a late disk brings hold up a drain for about a host timeout.

**Tests.** `late_disk_leaves_with_only_copy.py`.

**Wrong guess.** The first script demanded a wait for as long as the steward was paused. Another steward takes over and moves the flows, so it now reads them instead.

[A sender's part](sender-without-journal-leaves-early.md) was fixed later.
