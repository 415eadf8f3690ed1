# A stalled TCP reader that had shut down its own direction was reset

**Found by** the work that fixed [the same for other readers](stalled-tcp-reader-is-reset.md), from the code.

**How it showed.** A client shut down its writing once its whole answer was in the daemon's socket, and stalled. It got a reset in place of the answer's end.

**Cause.** The daemon keeps a socket until its bytes are acknowledged or it hangs up. The kernel also reports a hang-up when both directions are shut down in good order.

**Fix.** A socket in `LAST_ACK` or `CLOSING` still waits for its client. A client that has really closed resets it, and one whose machine dies is found as before.

**Cost.** Such a reader keeps its place among the connections, and any lease, until it has its bytes.

**Unchanged.** A client that shuts down its direction before its answer is written counts as gone, since that is how an abandoned call shows.

**Test.** A third reader in `stalled_tcp_reader_is_reset.py`.
