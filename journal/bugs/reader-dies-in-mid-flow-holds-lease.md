# A TCP reader that died in mid-flow held its lease for 15 minutes

**Found by** tests of the client fixes.

**How it showed.** The reader's machine died while it took a flow. A lease of 3 s was still held after 13 minutes.

**Cause.** Keepalive runs only on a socket with nothing to send. `TCP_USER_TIMEOUT` would also cut off a live reader that stalls.

**Fix.** Every 10 s the daemon asks the kernel about each TCP connection. It closes one that has acknowledged nothing for a minute, with three retransmissions or probes unanswered. A full window is probed as seldom as every two minutes, so a reader that dies after a long stall takes up to six.

**Test.** The script `reader_dies_in_mid_flow_holds_lease.py`.
