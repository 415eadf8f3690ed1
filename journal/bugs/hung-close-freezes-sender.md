# A close that hangs silences the host

**Kept: a thread that counts as idle closes no source itself, and the opener counts as busy while it closes any.**

A worker keeps a source open for 0.1 s, and closed it on its way to sleep. No standby looks after a worker that sleeps. We found that by reading, after a like fault with reads.
With `close` held, one such source silenced a host of 0.4.0. Three silenced a later build, whose kernel passes over a worker that is not listening.

The test then showed a second fault. The opener closes the descriptors that watch for failed writebacks, and started no spare thread for that. Two hung closes stopped all opening. Waiters closed as idle threads too; they have the same fix, and no test of their own.

| Option | |
|---|---|
| Count a close as a read, so that one worker stays out | Each hung close would still cost a worker or a sender |
| **Hand the descriptors to a thread that may never return** | It costs a wake-up for each thread in 0.1 s, and one whenever a waiter runs out of work |

We had expected the last close of a deleted file to hang on a frozen ext4 or XFS. On Linux 7.3 it does not, so the test holds `close` with a preloaded library.
