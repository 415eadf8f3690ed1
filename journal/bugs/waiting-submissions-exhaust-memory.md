# Submissions that waited for their keepers took a daemon past its memory

**Found by** tests of the limits, as a suspicion.

**How it showed.** With two hosts of three down, 50 manifests of 29 MB came in 13 s. The daemon peaked at 2,855 MiB, where the manual says to allow 1 GiB.

**Cause.** A request's body is counted until it is parsed, and a manifest from its admission on. In between, for up to the call timeout, only the count of calls was limited.

**Fix.** The host that takes a call counts its compressed manifest until the call ends, and refuses a large one while the tenant has its portion of 64 MiB. A limit at the steward alone would have missed batches that wait for a steward.

**Cost.** While that much waits, a call with over 1 KiB gets `overloaded` and a hint, even if its own keepers are up. It is compressed before it is refused.

**Test.** `limits::manifests_that_wait_for_their_keepers_count_as_memory`.
