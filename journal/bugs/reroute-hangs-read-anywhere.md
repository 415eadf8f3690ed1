# A reroute hangs a read with `anywhere`

**Found by** the tester of batches.

**How it showed.** The reading host was rerouted, in mid-read, to a host that the read borrowed from. No further frame came, and two daemons spun.

**Cause.** A member takes a part for known if its first flow is. The lot's new part began with a flow that the loan had, so the loan never took on the others, and asked again at once.

**Fix.** A loan takes on just the flows of a share that are new to it.

**Cost.** None.

**Tests.** `reroute_hangs_read_anywhere.py`.
