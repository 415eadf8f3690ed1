# One death or drain among 50,000 coflows stalled the cluster

**Found by** the tester of load.

**How it showed.** After the death of a receiver of 50,000 coflows, new stages got `unavailable` for a minute. During its drain they took 12 to 25 s, and control bytes took up to 1.9% of a link.

**Cause.** Every coflow's takeover, repair or move began at once, ahead of new calls in every queue. And while a host was silent, each of its coflows was worked through twice a second.

**Fix.** Those are now *chores*, which a host begins at a set rate, and more slowly while its round trips are long. A drain is paced by the host that leaves, since thousands of stewards could not agree on a rate.
Chores are drawn at random, or keepers would race for the same coflows. A tick of silence looks at 512 of the coflows that have a verdict and no caller, in turn.

We first paced only repairs and moves, and stages still got `unavailable`: the stall began 2 s after the death, and not 15. Pacing takeovers was not enough either, as the ticks took a third of a core for 20,000 coflows.

| Single runs on busy cores | Slowest small stage | Control bytes |
|---|---|---|
| The death | 6.7 s | |
| The drain | 0.4 s | 0.2% |

**Cost.** Past the first 128, a host begins at most 500 a second. So a drain of 50,000 coflows takes 100 s or more, and 240 s at 1 Gbps. Their second copies come back later, and their leases lapse later after a steward's death.

**What is left.** Undecided coflows are still all taken over at once, and a restart is not paced. Two tests in `control/chores.rs` show that: of 2,400 coflows, all and 1,477 are taken over in a tenth of a second.

**Tests.** `control/chores.rs`, `load/repair_of_many_coflows_stops_cluster.py` and `load/drain_of_many_coflows_stalls_cluster.py`.
