# Real figures up to 0.5.0

These tables were the manual's until 0.5.0, which changed the engine's threads, the path of small flows and the store. Most have not been measured since.
All are of real daemons with default settings and encryption on, with every byte checked. The manual has [today's](../docs/performance/tcp.md).

## Stage times against TCP

### At 25 Gbps

    sudo tagflow versus CASE --seeds 511,512,513

Four hosts at 60% load, on one virtual machine of 32 AMD EPYC cores (Zen 3, without AVX-512) with Linux 6.18. The first three runs of cubic on the fresh
machine were discarded. Each cell gives the median, and the worst seed in brackets. The ratios to cubic are its figure over Tagflow's.

| Case | Cubic's mean, ms | Tagflow's mean, ms | Mean | p99 | CPU | Tagflow's mean over the ideal |
|---|---|---|---|---|---|---|
| `fast` | 49 to 87 | 33 to 43 | **1.5** (1.5) | 0.96 (0.92) | 0.44 (0.42) | 1.44 (1.54) |
| `stolen` | 59 to 97 | 38 to 51 | **1.6** (1.4) | 1.13 (0.94) | 0.44 (0.44) | 1.66 (1.84) |
| `busy-plain` | 75 to 111 | 76 to 90 | **1.0** (0.9) | 0.89 (0.81) | 0.39 (0.39) | 3.25 (3.36) |

Tagflow takes 3.0 CPU-seconds for each GB there, at both ends together.

### Other conditions, at 1 Gbps

    sudo tagflow versus CASE --seeds 601,602,603

Each case has one virtual machine of 8 AMD EPYC cores (Zen 5), with Linux 7.3. [versus-tcp.md](../docs/versus-tcp.md#tagflow-versus) has the cases. Each cell gives the median, and the worst seed in
brackets. The first three columns are cubic's figure over Tagflow's, so Tagflow is the better above 1.

| Case | Mean | p99 | CPU | Tagflow's mean over the ideal | The ideal's own gain |
|---|---|---|---|---|---|
| `modest`: 8 hosts at 60% load | **3.0** (2.9) | 2.0 (1.7) | 0.43 (0.40) | 1.11 (1.22) | 2.6 |
| `modest --mix varied` | **1.7** (1.7) | 1.5 (1.4) | 0.40 (0.38) | 1.07 (1.07) | 1.6 |
| `idle`: 10% load | **0.97** (0.95) | 1.2 (1.1) | 0.31 (0.31) | 1.38 (1.53) | 1.2 |
| `wire`: single packets, MTU 1500 | **3.7** (3.1) | 1.8 (1.7) | 0.43 (0.38) | 1.44 (1.47) | 2.6 |
| `racks` | **2.6** (1.9) | 1.8 (1.0) | 0.45 (0.44) | 1.58 (1.63) | 3.0 |
| `half-disk` | **2.2** (2.1) | 1.7 (1.6) | 0.35 (0.29) | 1.13 (1.16) | 2.4 |
| `gray-link` | **3.1** (2.9) | 2.0 (1.8) | 0.43 (0.41) | 1.38 (2.07) | 2.5 |
| `dead-host` | **1.6** (1.5) | 1.4 (1.4) | 0.48 (0.42) | 1.06 (1.07) | 1.3 |

The last column is ideal fair sharing over ideal Sincronia: what those seeds offer to any order. The hypervisor stole 6 to 14% of the time on two seeds of `wire`, so trust its worst figure
more than its median. It stole 3 to 5% on one seed each of the first three rows.

### Pooled connections

The tables above are against a connection for each flow. A shuffle service would keep its connections, frame its flows and group its syncs. These gains are the mean stage time of the
better of those two over that of Tagflow 0.4.0, on three seeds and 32 virtual AMD EPYC cores. A star marks a run with over 3% of its time stolen.

| Workload | Raised priority | Gains on Zen 3 | Gains on Zen 5 |
|---|---|---|---|
| Wide stages of small blocks, to a few receivers | No | 0.31, 0.12\*, 0.08\* | 0.27\*, 0.12\*, 0.16 |
| 300 short stages a second, beside giants | No | 0.65\*, 1.24, 1.42 | 1.28, 1.66\*, 1.19\* |
| Three hosts at 100 Gbps | No | 0.27\*, 0.24, 0.30 | 0.75, 0.44, 0.42\* |
| `busy-plain` | No | 1.14, 1.16, 1.14 | |
| `fast` | Yes | 1.58, 1.75, 1.45 | |

### Where TCP wins

- **Busy cores with no raised priority, at 25 Gbps.** The mean is level, and the smallest stages take 1.4 to 1.9 times as long.
- **CPU**, in nearly every case. Cubic here has no encryption or checksum, and uses `sendfile`. Slow links use small
  quanta, so each byte costs more there.
- **The smallest stages.** Admission and the verdict add a few milliseconds, because each of their hops waits in the data's queue.
- **The tail beside other traffic, and on busy cores.** Tagflow yields more of a shared link than a connection for each flow does.

## One transfer on a 1 Gbps link

    sudo tagflow links

One run of each case, on 8 AMD EPYC cores (Zen 5). The share is of the link, from submission to the verdict, for a transfer of
about 3 s.

| Path | Share |
|---|---|
| Round trip of 0.1, 2, 5 and 20 ms | 98%, 98%, 98%, 94% |
| It changes from 0.1 to 20 ms, or back | 93%, 97% |
| 1% and 10% loss each way | 96%, 78% (1.02 and 1.22 times as long) |
| The MTU shrinks in silence | 93%; it recovers in 0.10 s |
| A greedy cubic flow shares the downlink, with queues of 1, 5 and 20 ms | 75%, 64%, 52% |
| It shares the uplink | 82%, 76%, 76% |
| It shares a rack's link to the core (`beside-core`) | 27%, 54%, 48% |
| The same, against three hosts that each send to three (`beside-mesh`) | 70%, 64%, 77% |
| A queue that drops, and one that sets ECN marks | 96% with 1,068 drops, and 98% with none |
| Two paths of half the rate, chosen by a hash of ports, for 1 flow and for 8 | 91% and 96% of both |
| The link has half the rate that Tagflow is told | 99% of the real rate |
| It has a 25th of that rate (`rtt-0.1 --set link.gbps=25`), at MTU 9000 and 1500 | 99%, 94% |

So one TCP flow keeps a sixth or more of a link that Tagflow fills.

## The data path

`tagflow bench --runs 3`, on a virtual machine of 8 AMD EPYC cores (Zen 5) with ext4 and socket buffers of 4 MiB. All the hosts share those cores. Each cell
is the median and range of three fresh clusters, at MTU 9000. Rates depend heavily on the virtual
machine and its neighbours.

### Bulk transfers

Each moves 2.1 GB, and cold sources half of that. CPU is seconds for each GB, both ends summed.

| | Gbps | CPU |
|---|---|---|
| Into memory, one way | 31.8 (30.3-32.8) | 1.98 (1.89-2.05) |
| Both ways, each | 15.1 (12.4-17.0) | 2.09 (1.86-2.46) |
| From 32 senders | 23.6 (22.9-30.3) | 2.70 (2.11-2.75) |
| To disk | 14.7 (12.6-15.3) | 1.61 (1.48-1.82) |
| *The disk's own rate* | 20.3 (19.9-21.7) | |
| *The baseline* | 10.7 (8.9-11.6) | 2.38 (2.37-3.21) |
| Reading back, four calls | 22.5 (17.7-22.9) | |
| Reading back, one call | 10.3 (10.2-11.3) | |
| *The disk's own read rate* | 30 (24-31) | |
| Cold sources, 16 flows | 16.8 (9.6-16.8) | 2.96 (2.88-4.81) |
| Cold sources, flows of 256 KiB | 9.2 (9.0-12.2) | 5.05 (4.01-5.40) |
| *The disk's own read rate beside those* | 34 (33-36) | |

The store keeps only two writes in the disk's queue, so that small stages wait less. Flows that arrive
together lie interleaved, so they are read back a few hundred kB at a time. Cold sources pass through
the page cache.

| With a limit | Gbps |
|---|---|
| MTU 1500, into memory: one way | 27.2 (14.3-29.1) |
| The same, both ways, each | 15.0 (7.5-17.9) |
| The same, from 32 senders | 25.4 (24.1-29.1) |
| To disk, with socket buffers of 212,992 bytes | 10.5 (9.1-11.0) |
| To disk, without GSO | 10.3 (9.1-10.4) |
| To disk, without `O_DIRECT` | 10.0 (9.7-10.6) |

### Several disks

`tagflow bench --only disks`, on 8 cores. The share is of the summed rate of the disks that work, and counts only the bytes of complete stages.
A tenth of the stages are left unreleased, and no stage fails. The disks are memory behind `faults/slow`: four real devices have not been measured.

| Disks | Share |
|---|---|
| All alike | 98% (98-98) |
| One at a tenth of its rate | 97% (97-97) |
| One fails, from then on | 98% (96-100) |
| *Its lost bytes, fetched again* | 5% (5-5) |

### Small flows and stages

| | Result |
|---|---|
| Small flows a second | 26,700 (25,900-33,800) |
| The same, listed one by one | 24,400 (24,400-28,500) |
| *The baseline* | 1,380 (1,250-3,590) |
| Admitting them as a shuffle, ms | 48 (40-57) |
| Admitting them as a list, ms | 258 (212-279) |
| 1 MiB stage, p50, ms | 5.6 (5.4-5.7) |
| The same, p99 | 15 (11-17) |
| Beside a giant, p50 | 20 (17-21) |
| Beside a giant, p99 | 39 (39-40) |

### Gaps beside many flows

`tagflow bench --only many-flows --mtu 9000 --runs 1`, three times, on 14 cores of a busy Zen 5 virtual machine. Four hosts send to one, on links of 3.5 Gbps. Bulk stages of a lower priority keep that host's
downlink and one sender's uplink in work, and the daemons' metrics give each gap's class. A timer's interrupt on each core shows when the machine takes that core away, which some core was for 3 to 8% of
the time in two runs, and for up to 65% in the third. That needs `CAP_PERFMON`. A gap's own part is what is left of it when no core was away.

| At most, ms | Longest gap | Longest own part | The machine's longest pause |
|---|---|---|---|
| The bulk alone | 1.5 (1.5-3) | 1.5 (1.5-2) | 2.7 (2.3-8.8) |
| A list of 40,000 flows of 16 KiB, admitted and run | 1.5 (1.5-4) | 1.5 (1.5-2) | 4.7 (2.3-19) |
| Its release | 2 (1-4) | 2 (1-2) | 12 (2.7-13) |
| A shuffle of a million flows of 1 KiB, which takes 18 s | 8 (3-64) | 2 (2-2.1) | 14 (3.4-16) |
| Its release | 1.5 (1.5-1.5) | 1.5 (1.5-1.5) | 2.6 (2.0-2.8) |

Other stages' admissions and verdicts wait for about 0.1 s on the host that takes the list, and 0.2 s on the one that takes the shuffle. On links of up to 1.5 Gbps such a pass of control
can idle the link for eight bursts' time, which is 4 ms at 1 Gbps.

### Against 0.2.0

The two releases in turn, on 6 to 20 cores of a busy Zen 5 virtual machine, with seeds 901 to 903. The named cases are those of [tcp.md](../docs/performance/tcp.md), with `pod` cut to 5 s, `beside` to 8 s, and `shelf` to 6 s and 12 hosts.
Each figure is the later release's over 0.2.0's, so less is better: the median, and in brackets the worst. [The journal](slow-links.md#the-last-check-against-020) has each run.

| | Mean stage time | p99 | CPU |
|---|---|---|---|
| `pod` | 0.64 (0.68) | 0.99 (1.06) | 1.04 (1.13) |
| `shelf` | 0.95 (0.96) | 1.04 (1.16) | 1.00 (1.01) |
| `beside` | **1.09** (1.10) | 1.04 (1.21) | **1.16** (1.18) |
| `pause` | 1.03 (1.04) | 1.00 (1.01) | 0.95 (1.04) |
| `tiny` | 0.67 (0.79) | 0.69 (0.69) | 0.70 (0.82) |
| The rack, side by side, on seeds 901 and 903 | 0.87, 1.04 | 0.81, 1.09 | 0.98, 0.99 |
| 40,000 small flows to disk, as a shuffle | 1.01 (1.27) | | |
| The same, listed | **1.17** (1.20) | | |
| Simulated rack | 1.01 (1.01) | 1.00 (1.00) | |
| Simulated crowd | 1.00 (1.00) | 1.00 (1.00) | |
| Simulated trace | 1.03 | **1.16** | |

In `beside` the other traffic takes a fifth less time than beside 0.2.0.

### Memory and recovery

| | Result |
|---|---|
| Peak memory in a first bulk transfer to disk, MiB | 69 (64-78) |
| The same into memory | 86 (74-98) |
| The same, with small flows | 232 |
| Idle memory, MiB | 17.2 |
| Idle wake-ups a second, 5 to 8 s after a transfer | 1 |
| Serving after a crash, ms | 425 (305-433) |

The bulk peaks and the crash are from `--runs 1`, three times, on 8 cores of a busy machine. A host that has been read in the last minute adds up to 64 MiB of
[frames kept for readers](../crates/store/README.md). Memory grows with the flows that
a host holds, so several times as many pass 256 MiB. The index takes 32 bytes an extent, which is about
330 MB for a terabyte of interleaved flows.

## 0.5.0 against TCP

These were the manual's figures for 0.5.0, on Zen 3 cores.

The figures come from a separate harness of the same design, whose client is Python. Its first three workloads have the shapes of `tagflow versus`, but other draws.

*Gain* is the better TCP's mean stage time over Tagflow's. The next three columns are Tagflow's figure over that TCP's, so less is better.
Each cell is the median of three seeds that nothing was tuned on, with the worst in brackets. The program is `4059e4c4`, a development build of 0.5.0, and 0.4.0 ran in turn.
The third seed of `busy-plain` ran out of time. `disk` is of `71d06371`, against `pooled` alone.

| Case | Gain | p99 | Smallest quarter | CPU | Mean, ms | 0.4.0's mean |
|---|---|---|---|---|---|---|
| `fast` | **2.11** (1.99) | 0.68 (0.77) | 0.55 (0.77) | 1.15 (1.59) | 39.6 | 46.9 |
| `busy-plain`, two seeds | **1.70** and 1.61 | 0.88, 0.94 | 0.64, 0.69 | 1.42, 1.38 | 71, 59 | 112, 83 |
| `blocks` | **1.67** (1.24) | 0.33 (1.10) | 0.43 (0.48) | 1.10 (1.10) | 40.4 | 424 |
| `hundred` | **1.32** (1.29) | 0.82 (1.04) | 1.07 (1.11) | 1.21 (1.23) | 15.5 | 73.8 |
| `disk` | **1.16** (1.03) | 0.69 (1.04) | | | 22.9 | |
| `volleys` | **1.11** (1.07) | 0.32 (0.43) | 2.67 (2.83) | 1.36 (1.38) | 13.7 | 16.6 |

### On a crowded hypervisor

**When the hypervisor takes cores away, the gain goes.** A later build, `6066e1e3`, met that on the first of two more seeds. The second was cut short. Brackets hold the time stolen under Tagflow, and then under TCP.

| Case | Gain on the first seed | On the second |
|---|---|---|
| `fast` | 0.93 (12%, 3%) | 1.97 (1%, 0%) |
| `busy-plain` | 1.30 (3%, 3%) | |
| `blocks` | 1.09 (7%, 6%) | 1.76 (0%, 0%) |
| `hundred` | 1.01 (3%, 1%) | |
| `volleys` | 1.01 (5%, 4%) | |

`disk` lost no time on that seed, and its gain was only **0.95**, with a p99 of 1.26 times TCP's.
