# One tenant's large manifests shut another out

**Found by** the tester of the limits.

**How it showed.** On 12 hosts, one tenant had six or seven manifests of 30 MB taken. Another was then refused a batch of 2 kB at three to seven hosts. 0.3.0 takes it.

**Cause.** A keeper takes whatever its peers admit, so one tenant can pass the whole of its [96 MiB](manifests-exhaust-memory.md). A portion is never more than what is free, so the other's is then 0.

**Open.** It is not fixed.

**Test.** None yet: the script takes over a minute.
