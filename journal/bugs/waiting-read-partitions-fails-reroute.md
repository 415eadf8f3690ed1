# A waiting `read --partitions` failed a reroute

**Found by** the tester of the clients.

**How it showed.** While the command waited for the seal, a stand-in with other bytes failed the coflow, or had its independent batch dropped.

**Cause.** The command held the lease by asking for the first flow, which made that count as read.

**Fix.** Until it has a frame, it uses the call that only holds a lease.

**Test.** `python/waiting_read_partitions_command_fails_reroute.py`.
