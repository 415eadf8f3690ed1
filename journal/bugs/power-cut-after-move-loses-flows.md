# A power cut soon after the removal of a disk lost the moved flows

**Found by** tests of the operator's tools.

**How it showed.** Segments were moved with `mv`, and the daemon served them. The power was cut 8 s later, and they gave `data_lost`.

**Cause.** `mv` does not sync, and a start synced only the segments that were longer than the journal said.

**Fix.** A start or a mend syncs every segment that it finds. One `syncfs` would also have waited for other programs' writes, and could have made a sound disk look hung. The steps for a removal now include `sync`, for the time before the start.

**Cost.** A start makes one more call for each segment, which may flush the disk's cache.

**Tests.** `power_cut_after_move_loses_flows.py`, and `a_start_syncs_the_segments_that_an_operator_has_copied`.
