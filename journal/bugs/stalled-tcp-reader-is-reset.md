# A TCP reader that stalled near the end of its answer was reset

**Found by** a test, whose script was lost. It was found again from its name. 0.3.0 has it too.

**How it showed.** Clients asked for flows of 0.2 to 10 MB over TCP, and read nothing for 70, 200 or 400 s. After 400 s, those whose whole answer had fitted in the daemon's socket got a reset
in place of its end, unless the coflow had a lease. `limits.md` says that a reader may stall for as long as it likes. No byte was wrong, and the read could be repeated.

**Cause.** Once an answer is written to the kernel, the daemon closes the socket: at once for `Connection: close`, and otherwise when it has been idle for 30 s. The kernel goes on
probing a closed socket's full window only until the pause reaches two minutes, and then resets it. Only a lease's renewal had kept the socket open.

**Wrong guess.** The keepalive, or the check for [readers that have died](reader-dies-in-mid-flow-holds-lease.md). A live reader answers every probe, and neither cut one off.

**Fix.** A TCP socket stays open until all that was written is acknowledged (`http/stream.rs`). That check still ends it if the reader's machine dies.

**Cost.** Such a reader keeps its place among the connections, as an idle one, so it is the first to go when there is no room.

**Left.** A reader whose daemon has stopped can still be reset. One that had shut down its own direction [was too](half-closed-reader-is-reset.md).

**Test.** `stalled_tcp_reader_is_reset.py` fails on 0.3.0 and on `2f404a33`. It shortens the kernel's pauses, to take 40 s.
