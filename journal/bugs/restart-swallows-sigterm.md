# A SIGTERM during the daemon's restart of itself is lost

**Found by** the tester of the operator's tools. 0.5.0 does not [start again](late-disk-leaves-host-empty.md).

**How it showed.** A daemon that was told to stop as it logged "starting again" served on, in 4 of 6 tries.

**Cause.** Its handler stayed installed between the last look for a signal and the `exec`.

**Fix.** The default action is restored before that last look. A later signal ends the process, whose store is closed by then.

**Cost.** Process 1 of a container gets no signal without a handler, so it can still miss one in those milliseconds, as at any start.

**Test.** `restart_swallows_sigterm.py`.
