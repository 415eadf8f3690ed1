# The new holds keep idle connections open

**Found by** CI, on the first full run after [holds began to renew at the steward](lease-lapses-under-holds-and-reads.md).

**How it showed.** `idle_connections_outlast_their_coflow` left 86 of 100 sockets open a minute after their coflows had completed, and 100 in a second run.

**Cause.** Our own fix. A hold learnt that it was needless only at its next renewal, which is 75 s away under the default lease. The code that it replaced looked every 5 s.

**Fix.** At a host that has a part in the coflow, a hold looks at that part every 5 s. After a verdict or release it renews early. Still only the steward's answer ends a hold, since a local guess had already ended a needed one.

**Test.** That script, unchanged.

**Cost.** One more call to the steward for a hold that outlasts its verdict.
