# A lease lapsed while a TCP reader still had bytes to take

**Found by** work on the clients, as a limit of [an earlier fix](lease-lapses-before-read-ends.md).

**How it showed.** A client took a flow slowly over TCP under a lease of 2 s. The coflow was released in mid-read, and its next flow gave `released`.

**Cause.** The hold ended once the client's kernel had acknowledged every byte, and that can buffer megabytes.

**Fix.** Over TCP a read's answer has `Connection: close`, and the hold lasts until the client closes its end. To hold a kept connection until its next call would let an idle pool keep a lease alive.

**Cost.** A connection for each read over TCP, which the Python client made already. A test of this fix found small reads 2.4 times as slow, with 9,776 ports in TIME_WAIT. A client that ignores the header holds the lease for as long as its socket is open, as a stalled reader does.

**Test.** The script `lease_lapses_under_tcp_reader.py`.
