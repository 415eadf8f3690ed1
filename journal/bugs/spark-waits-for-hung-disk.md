# Spark waited for a daemon whose disk hung

**Found by** work on the clients, as a suspicion.

**How it showed.** A daemon's only disk stopped answering reads, or writes. Tasks waited for the daemon's own deadline of a minute, and not for the patience.

**Cause.** A read has no deadline until its flow's header has come, as it may wait behind other stages. The driver called a coflow stalled only for three named obstacles, and a hung disk shows as none of them.

**Fix.** A coflow that lacks flows and saves nothing for the patience is stalled, unless a host is silent or it is behind another. The driver also tells executors of a coflow that has had all its flows saved for that long, and a read of one
then waits only for the patience.

**Cost.** A disk that takes over 5 s for a sync sends reads by stock shuffle. Where only reads hang, a task first waits until the stage's other flows are saved.

**Tests.** `clients/spark/ordeals disks_hang`. Its reads hang before a flow begins, so `read_stalls_in_mid_flow` has a relay stop each answer part-way through one.
