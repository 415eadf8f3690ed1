# One tenant's large manifests shut another out

**Found by** tests of the limits.

**How it showed.** On 12 hosts, one tenant had six or seven manifests of 30 MB taken. Another was then refused a batch of 2 kB at three to seven hosts. 0.3.0 takes it.

**Cause.** A keeper takes whatever its peers admit, so one tenant can pass the whole of its [96 MiB](manifests-exhaust-memory.md). A portion is never more than what is free, so the other's is then 0.

**Fix.** Of the limits on memory, a tenant has its set-aside part however much others hold. That covers sources too, which a host takes on unchecked when it rejoins its coflows.

**Cost.** A host that is past a limit can take a sixteenth of it more. A keeper still cannot refuse what its peers admit.

**Tests.** `limits::a_tenant_has_its_part_of_memory_that_another_has_overfilled`. The original script failed before the fix and passed after it, once each. It takes over a minute, so it is not in the tree.
