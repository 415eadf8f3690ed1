# Control bytes took 49% of one link at 4,000 hosts

**Found by** [the real run of 0.3.0](../real-runs.md#4000-hosts-under-030). Its links were scaled to 5 Mbit/s, so that is 3 MB in 10 s.

**What was tried.** We made that run's workload again, and simulated parts of it under 0.3.0, datagram by datagram and at the same scale.

| Part | Worst link |
|---|---|
| Its widest stage alone, of 645 members | 6% |
| The 1,092 stages of its burst | 15% |

Scaling shrinks flows, but not their offers, grants or shares. That fits the real run's median machine, whose worst link had 9%, and its five over 15%.
It does not explain 49%. The simulator has no handshakes, and no host in it runs short of CPU.

The daemon of that run also [counted dropped data as control bytes](dropped-data-counts-as-control.md). A host that could not open 3 MB of data would have shown just this. We do not have that host's counters, so that is a guess.

**Fix.** None beyond that count. The figure is published as partly unexplained.

**Test.** `wide_stage_passes_control_budget_on_slow_links.py` is expected to fail. It simulates one stage of 600 senders and 45 receivers, which takes 10% of the worst link at 5 Mbit/s, and 0.45% at 100 Mbit/s with flows 20 times as long.
