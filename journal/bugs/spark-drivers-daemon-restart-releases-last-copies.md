# A restart of the driver's daemon released last copies

**Found by** the tester of the clients.

**How it showed.** Two hosts had lost their workers, and their daemons held last copies. The driver's daemon was away for 16 s. The copies were released, and rows changed.

**Cause.** A trial that the driver's own daemon could not take counted against the host on trial. The driver then gave the copies up by itself, when its question about them got no answer either.

**Fix.** Such a trial counts for nothing, and a last copy is given up as out of reach only once a task has failed to read it, by its own daemon and by another.

**Tests.** `clients/spark/ordeals drivers_daemon_is_away`.
