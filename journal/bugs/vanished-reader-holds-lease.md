# A reader whose machine died held its lease for ever

**Found by** tests of kernel assumptions.

**How it showed.** An owner waited over TCP in a read, and its machine lost power. A lease of 3 s was still held 90 s later, and the tenant's next coflow got `over_quota`.

**Cause.** A call that waits sends nothing, and accepted sockets had no keepalive, so the connection stayed half open.

**Fix.** The daemon probes an idle TCP connection every 10 s, and closes it after five probes with no answer. One with bytes in flight needs [more](reader-dies-in-mid-flow-holds-lease.md).

**Cost.** A TCP call that waits through a cut of over a minute breaks, and must be repeated.

**Test.** The script `vanished_reader_holds_lease.py`.
