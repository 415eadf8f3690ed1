# A replaced host whose old machine still runs votes twice

**Found by** the tester of the operator's tools.

**How it shows.** Host 2 of three is replaced while its old machine runs. Host 1 has the new list and host 0 not yet, and the link between them is cut. One coflow is then complete at host 1 and cancelled at host 0, and an ID can be admitted twice.

**Cause.** Quorums count host numbers. Each machine makes a quorum with the hosts that list its key, and the two quorums share no machine.

**Test.** `tests/faults/wrong/replaced_live_host_votes_twice.py`, which is expected to fail.
