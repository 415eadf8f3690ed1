# A host that could be stopped took another batch

**Found by** the design review, and known before for ordinary coflows.

**How it showed.** After `drain --move --wait`, an open coflow saved a batch on the host, which was then switched off.

**Cause.** The word was a count, and bound nobody. A share that a new steward repeated could not be refused at all.

**Fix.** The host stores that it may stop, and gives a count of 0 only once that is synced. From then on it refuses every new flow. A draining host also refuses a repeated share of a coflow that it has never joined.

**What failed.** The first version also refused the old share of a host that had been emptied and then drained, which left an independent coflow without a verdict. The soak's seed 3050000121 found that.

**Cost.** An ordinary open coflow that names such a host in a later batch fails with `draining`.

**Tests.** `drained_host_takes_batch_of_open_coflow`, `new_steward_gives_drained_host_a_batch`, and `a_drained_host_takes_no_batch_after_a_restart_or_from_a_new_steward`.
