# Python's renewals used up the machine's ports

**Found by** tests of the client fixes. ed52638f brought it, and no release has it. The fork was found by reading.

**How it showed.** Four suspended streams over TCP used up 1,400 ports in 20 s, and 64 the default range. Every client on the machine then failed to connect.

**Cause.** Each renewal was a connection that the client closed first, so it kept its port for 60 s.
A child that was forked during one kept its connection open, which over TCP holds the lease.

**Fix.** A renewal's connection closes with a reset, which keeps no port, and is shut down first if the process forked meanwhile.

**Rejected.** One kept connection: the daemon answers a read with `Connection: close` exactly where a lease could delete the flows.
No calls while the read's own connection lives: over TCP its hang-up waits behind the unread bytes.

**Wrong guess.** Each renewal is refused with `bad_request`, so by reading it seemed to count in `tagflow_call_errors_total`. It does not, here or in 0.3.0:
that counts only the engine's errors. A change to a read that succeeds was therefore dropped.

**Cost.** None that is new. A suspended read still makes 25 calls a second, even with no lease, since the client is not told the lease.

**Tests.** The script `python_renewals_use_up_ports.py`, which counts the ports and errors of 100 renewals, and `test_a_child_does_not_keep_a_renewals_connection_open`.
