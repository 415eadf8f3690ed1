# A Spark job hung while its coflow had no quorum

**Found by** tests of the Spark connector.

**How it showed.** Two daemons of four died in mid-transfer. The job stood still, with no warning, until they returned.

**Cause.** A read has no deadline, since it may rightly wait behind other stages. It gave up only on hosts that the coflow's status called silent, and the driver took a status call that failed for "nobody is silent".

**Fix.** The driver's `Lookout` calls a coflow stalled if it gives no status for the patience, or if it saves nothing for that long while it has a lossy link, a blocked source or no room. Executors then leave it for stock shuffle, and use it again if it recovers. Each coflow is asked from a thread of its own, so one with no quorum delays neither the others' news nor their leases. A coflow is watched until its release succeeds, because tasks that outlive their stage may be in it: with whole hosts lost, they held every core.

The same mistake was inside a flow, where a read waited without end on a daemon that answered probes. A saved flow that gives nothing for the patience now falls back too.

**Cost.** If the driver's daemon is away for longer than the patience, running stages fall back as well as new ones.

**Tests.** `clients/spark/ordeals quorum_is_lost quorum_is_lost_with_its_hosts`. Both hung for their 100 s without the fix. `workers_are_cut_apart` shows a lossy link.
