# A lease lapsed under a slow reader

**Found by** checking a record of clients' requests.

**How it showed.** A client read 2 MiB at 300 kB/s under a lease of 2 s. The coflow was released in mid-read, and its next flow gave `released`.

**Cause.** A read held the lease only until its last load was handed to the connection. The HTTP library and the socket buffer over 2 MB between them.

**Fix.** Each load keeps the hold until the socket has it, and the hold then lasts until the socket is empty. It also ends at the connection's next call, and when the client leaves, so keep-alive cannot prolong it. A connection that is to close after a read shuts its sending side, and stays until it has drained.

TCP needed [more](lease-lapses-under-tcp-reader.md). A client that spends longer than the lease on bytes that it already has must make calls meanwhile, as [the command does](lease-lapses-under-stalled-read-command.md).

**Cost.** A lease can end 100 ms later. Each read's timer task lives until the connection's next call, or for 20 ms.

**Tests.** The script `lease_lapses_before_read_ends.py`, and `bytes_that_wait_in_the_socket_hold_the_lease`.
