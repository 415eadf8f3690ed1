# Departed hosts stalled a small cluster's leave

**Found by** the tester of the record. 0.5.0 does not have it.

**How it showed.** With 7 hosts, 200 that had left and 300 open coflows, `leave` had stewards use whole cores and answer nothing for minutes.

**Cause.** At each event, a lease's length counted the cluster's peers. For each departed host, that went through the nominees of every moving group.

**Fix.** The peers are counted once for each epoch, with one pass over the nominees.

**Test.** `departed_hosts_stall_a_leave.py`, which measures CPU time and so is not in CI.
