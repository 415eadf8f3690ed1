# Floods of statuses or batches stalled their host's coflows

**Found by** the measurements of overload.

**How it showed.** With 4,000 connections that repeated one coflow's status or added batches to it, a transfer of 1.7 s took from 2.9 to 12 s. Calls took up to 6 s, and none was refused.

**Cause.** Only `limits.max_calls` bounded them. A steward looks at each call that it holds, and each unchecked batch, at every event.

**Fix.** A host passes on 128 calls of each kind for one coflow and caller. Others wait for half a second, and then get `overloaded`.

| 2,000 connections of | A transfer alone, and in the flood | Slowest call |
|---|---|---|
| Statuses | 3.5 and 3.8 s | 0.6 s |
| Batches | 3.5 and **4.7 s** | 0.8 s |
| Reads | 3.4 and 3.5 s | **2.1 s** |

Those are single runs of four daemons and the client on four busy cores.

**Cost.** A client with over 128 such calls on one slow coflow can now be refused.

**What is left.** Batches that are taken are admitted work, and still take their share of the CPU. Reads are not refused: one may wait or stall for as long as it likes, so their number shows no overload, and they did not slow the transfer.
Nor are waits, seals, withdrawals or inventories, nor calls that are spread over many coflows or hosts.

**Tests.** `a_crowd_holds_up_only_its_own_kind_of_call`, and `load/flood_of_*_stalls_its_host.py`. Those of reads and batches are expected to fail by chance.
