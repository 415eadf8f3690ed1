# `submit --id` and `add` got `conflict` when repeated at another host

**Found by** tests of the clients.

**How it showed.** With hosts on addresses of their own, the same command line at a second host exited with "this ID is in use with another manifest".

**Cause.** The command declared the sizes of the sources on its own machine, and sizes are part of the manifest's digest.

**Fix.** It declares sizes only if the whole cluster is on its machine, where every host gives the same. Elsewhere it sends the flows as given, and if it can measure every source, `submit` adds an `estimate`, which is not part of the digest.

Leaving sizes out of the digest would let keepers take two different logs for one. Comparing manifests but for their sizes would have the steward unpack up to 64 MiB for each conflict, and answer 200 to a size that it does not enforce.

**Cost.** On a cluster of several machines, a coflow whose sources are all on the submitting host keeps its rank, but has no room reserved and no size enforced unless its manifest gives `bytes`. A batch from `add` is ranked as undeclared.

**Tests.** The script `repeated_submit_conflicts_at_another_host.py`, and `only_files_on_this_machine_are_measured` for the estimate.
