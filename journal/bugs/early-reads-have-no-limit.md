# Reads before the verdict took keepers' memory without a limit

**Found by** [the work on their log](early-reads-grow-the-log.md).

**How it showed.** By reading the code. Each such flow stays in every keeper's memory until the release, and a few keepers serve thousands of receivers.

**Cause.** Only manifests were counted.

**Fix.** Readings have a limit of their own, in tenants' portions. Past it, a read before the verdict gets `overloaded`. We did not add them to the manifests' limit, where reads would have had other coflows' batches refused. As for manifests, the steward goes by its own host's memory, and asks no other keeper.

**Cost.** By default a tenant can have about 8,000,000 such flows at one keeper, or 700,000 if each is read alone.

**Tests.** `early_reads_stop_at_their_tenants_portion_of_the_keepers_memory`.
