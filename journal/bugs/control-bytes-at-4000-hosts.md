# Control bytes took 49% of one link at 4,000 hosts

**Found by** a developer, in [the real run of 0.3.0](../real-runs.md#4000-hosts-under-030). Its links were scaled to 5 Mbit/s, so that is 3 MB in 10 s.

**What was tried.** We made that run's workload again, and simulated parts of it under 0.3.0, datagram by datagram and at the same scale.

| Part | Worst link |
|---|---|
| Its widest stage alone, of 645 members | 6% |
| The 1,092 stages of its burst | 15% |

Scaling shrinks flows, but not their offers, grants or shares. That fits the real run's median machine, whose worst link had 9%, and its five over 15%.
It does not explain 49%. The simulator has no handshakes, and no host in it runs short of CPU.

The daemon of that run also [counted dropped data as control bytes](dropped-data-counts-as-control.md). A host that could not open 3 MB of data would have shown just this. We do not have that host's counters, so that is a guess.

**Fix.** None beyond that count. The figure is published as partly unexplained, and has no test.
