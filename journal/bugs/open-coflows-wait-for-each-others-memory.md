# Open coflows waited for each other's memory for ever

**Found by** tests of the limits, as a suspicion. The protocol's tests showed it.

**How it showed.** Two open coflows together held a steward's 96 MiB of manifests. Each next batch got `overloaded` with a hint to repeat, and the repeats renewed the leases.

**Cause.** The hint assumes that some other coflow will be released. None will if all of them are waiting to grow.

**Fix.** An open coflow that holds over 1 KiB fails with `overloaded` once its batches have been refused for the host timeout, as it would at once at a member's limit. Its release lets the others go on. One that holds nothing may wait for as long as it likes.

| Considered | Why not |
|---|---|
| Let one coflow on each steward pass the limit | In a small cluster every host keeps what all stewards admit, so that is 64 MiB more for each host |
| Fail at once if only open coflows hold the memory | Most such waits end, as one of them is sealed and released |

**Cost.** A coflow can fail that would have had its memory after a longer wait.

**Test.** `limits::open_coflows_do_not_wait_for_each_others_memory_for_ever`.
