# A paused host gives a replaced rack's old machines a quorum

**Found by** the tester of the fix for replaced live hosts.

**How it showed.** Six hosts in three racks, one rack replaced while its old machines ran, and host 0 paused during the roll-out. After a cut, 12 of 12 coflows were complete on one side and cancelled on the other. 0.3.0 has it too.

**Cause.** The vigil took a host with the new list to be lost to the old machines' quorum. But a steward gathers the votes, and one with the old list reaches both that host and the old machines. Two quorums share two keepers, and in a rack both can be doubled.

**Test.** `tests/faults/wrong/paused_host_revives_replaced_rack.py`, which is expected to fail.
