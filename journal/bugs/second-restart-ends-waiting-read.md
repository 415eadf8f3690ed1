# A waiting call gave up at once at a daemon's second restart

**Found by** tests of the clients.

**How it showed.** `tagflow read`, and Python's `read`, `read_many` and `status(wait=)`, rode out one restart while they waited. A second restart of one second, over a minute later, ended them all.

**Cause.** Both clients counted their patience from a call's first failure, however long it had since waited at a working daemon.

**Fix.** An attempt that lasted over a second, [at a daemon that had just answered](patience-never-ends-behind-proxy.md), starts the patience afresh. A daemon with no quorum must not do that, and it holds each attempt and then answers `unavailable`. So the second such answer in a row does not. The first must, because a daemon that is stopping gives the same code.

**Tests.** The script `second_restart_ends_waiting_read.py`, and `test_patience_starts_afresh_after_a_wait_at_a_working_daemon`.
