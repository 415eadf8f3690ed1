# Remeasuring the simulated figures

The published figures came from seed 1, on which the defaults were chosen, and half of them from 0.1.0. They were all run again on
seeds from 61 up, beside 0.1.0 (`bbe36f4`) on the same workloads. The pages of that time are at `770b50c`, with the targets that we held
each figure to. The tables on the named workloads are from `c9300a2` for the trace and crowd, and `a76acd2` for rack.

## Against 0.1.0

Means in seconds under `fifo-tiers`, unless stated. The standard error of each change is at most 0.2 points, or 0.6 where marked *.

| Case | Seeds | 0.1.0 | Now | Change |
|---|---|---|---|---|
| rack | 91-120 | 0.574 | 0.571 | -0.5% |
| under `fifo-lm` | 91-120 | 1.068 | 1.059 | -0.7% |
| under `fair` | 91-120 | 1.788 | 1.713 | -4.2% |
| trace | | 22.15 | 21.83 | -1.4% |
| fleet | 61, 62 | 4.721 | 4.722 | 0.0% |
| crowd | 61-70 | 1.200 | 1.194 | -0.5% |
| crowd, 50 ms stale | 61-70 | 1.209 | 1.204 | -0.4% |
| fleet, 50 ms stale | 61 | 4.860 | 4.866 | +0.1% |
| rack, undeclared | 61-70 | 0.689 | 0.607 | -11% |
| crowd, undeclared | 61-70 | 1.689 | 1.297 | -23% |
| rack at MTU 1500 | 61-70 | 0.615 | 0.597 | -2.6%* |
| rack's stages at 200 Mbit/s | 61-70 | 0.293 | 0.290 | -1.0% |
| at 500 Mbit/s | 61-70 | 0.119 | 0.120 | +0.6% |
| Control with 50,000 IDs, worst case | | 1.08% | 0.51% | |
| Longest wait of 1,000 coflows | | 320 ms | 321 ms | |

## What got worse

| Case | 0.1.0 | Now | Why |
|---|---|---|---|
| rack's stages at 1 Gbps, mean | 61.8 ms | 67.7 ms | Quanta of 62 kB are coarse for such small flows ([control-bytes.md](control-bytes.md)) |
| rack at MTU 1500, median and p99 slowdown | | +20% and +96% | A quantum is 18 datagrams, which took control from 6% to under 1% |
| trace, undeclared | 22.8 s | 23.5 s | The power of the share left: see below |
| trace, p99 | 531 s | 543 s | Not looked into |
| trace under `fair` | 56.8 s | 58.1 s | Not looked into |
| What dead senders cost a link | 21 ms | 33 ms | The target is 100 ms |
| A million flows of 1 MiB | 349 ms | 365 ms | Each flow is two uneven grants. With a quantum that holds it, 343 ms |
| Bytes sent again, `--rack-hosts 12` | 7% | 17% | [loss-limits.md](loss-limits.md#an-oversubscribed-core-on-slow-links) |

**The undeclared trace.** With the share's power at 0.5, not 0.6, it takes 22.07 s. Undeclared ragged rack then loses 1.4%, and declared
0.2%. Since 0.4 gives the same 22.0 s, the step looks like one pair of giants changing places, so we did not tune to it.

## Which code each figure is from

The default's headline means on all four workloads, rack's three policies with their control shares, and `scripts/scale.py` but
for `coarse` ran at `a4cd56e`. Each was the same, to the digits shown, as at `c7f9269`, which gave the rest, with these exceptions. Fleet
under `fair` and `fifo-lm`, its lower loads, its picture and the 10,000 hosts are from before `16a332e`. The default's means moved
by 0.3% at most from there on.

We dropped fleet with views 500 ms stale and with skewed clocks. Each run takes over an hour of CPU, and crowd is the harder test.

The simulator needs 1.5 times the CPU for the trace that it did in 0.1.0, and 1.7 times for fleet, though those ran on different machines.

## 0.3.0 against 0.2.0

Means on the workloads of `tagflow generate`, beside `770b50c`.

| Case | Seeds | 0.2.0 | `d610501` | `e918e76`, or a few commits before |
|---|---|---|---|---|
| rack | 201-206 | 0.5215 | 0.5205 | 0.5246 |
| crowd | 201-203 | 1.090 | 1.090 | 1.090 |
| trace | | 21.83 | 21.85 | 21.78, at about `07d221d` |
| fleet | 201 | 4.57 | 4.57 | Not run |
| 20 s of fleet | 301 | 3.40 | | 3.44 |

The published mean of fleet is from `d610501`, and the tables of loads, guards and stale views were not run again. The longest wait grew: on the trace from 315 to 770 ms, on crowd from 256 to 392, and on fleet from 270 to 337.
The simulated disk now writes in rank order and lets 16 pieces pass the oldest, which in coarse chunks is long. That is our guess at the cause, and we did not confirm it.

## How the simulator's own figures are taken

| Key | Meaning |
|---|---|
| `longest_wait_ms` | As in a [real run](../docs/workloads.md#reports), and exact. With `--chaos`, a gap that ends in a failure is left out |
| `queue_wait_max_ms` | The longest that a coflow went unserved on one link |
| `order_disagreement_share` | How often two hosts that both queue a pair of coflows order it differently. Under `fifo-lm`, a host that lets the pair share its link disagrees with one that serves either first. `fair` has no order. The first 16 places of every queue are sampled at 40 instants |
| `out_of_arrival_order_share` | The share of those pairs in which the later coflow is ahead |
| `queue_drops`, `deepest_queue_bytes` | Over all links |
| `grants`, `grants_returned`, `grants_lapsed`, `turns` | Counters of the [transport](../docs/protocol.md), summed over hosts and their restarts |

## The extreme cases in 0.3.0

### 50,000 live IDs

scripts/scale.py live-ids

50,000 small coflows are admitted, and each waits 70 s for its senders. Meanwhile host 0's link is full
in both directions. In the last two cases host 0 also admits and receives every coflow. Credit moves in
its real units. Shares are those of the worst host, direction and 10 s.

| Coflows | Admitted in | Control, MTU 9000 | Overhead, MTU 9000 | Control, MTU 1500 | Overhead, MTU 1500 |
|---|---|---|---|---|---|
| Spread over 4,000 hosts | 20 s | 0.04% | 0.48% | 0.22% | 2.8% |
| All on one host | 65 s | 0.16% | 0.59% | 0.33% | 2.9% |
| All on one host | 20 s | 0.38% | 0.81% | 0.56% | 3.1% |

[scale.md](../docs/performance/scale.md#50000-live-coflows) has the same load on real daemons, with
their memory.

### The wait bound

scripts/scale.py wait

1,000 coflows of 2 to 40 MB a receiver arrive within 20 ms, and move as single datagrams. The table has the
longest that any went without a synced piece. [protocol.md](../docs/protocol.md#turns) has
the bound.

| They all share | `fifo-tiers` | `fifo-lm` |
|---|---|---|
| One downlink | 307 ms | 320 ms |
| One uplink | 307 ms | 320 ms |
| Both ends of one path | 307 ms | 320 ms |
| All links of 4 senders and 4 receivers | 308 ms | 321 ms |

### Dead and paused senders

scripts/scale.py handover bystanders

The 16 senders of the 8 best-ranked coflows on a link stop at once, while other coflows wait. Killed or
paused, they cost the link **32 ms** of its capacity.

In an uneven workload at 50% load, senders of the stages that were about to end stop for 10 s at the peak.
The table compares the stages that overlap those 10 s, and involve none of those hosts, with the same stages
in a run without faults. Killing and pausing give the same figures.

| Hosts | Stopped | Other stages | Mean | p99 |
|---|---|---|---|---|
| 48 at 100 Mbps | 2 | 27 | 1.02x | 1.03x |
| 400 at 1 Gbps | 4 | 527 | 1.00x | 1.00x |

[faults.md](../docs/performance/faults.md) has both tests on real processes.

### A stage of a million flows

scripts/scale.py wide

1,000 hosts each send to 1,000 others. Simulated hosts take no time to compute, so the first row is a lower bound.

| Each flow | Completion | Alone | Packets dropped by queues |
|---|---|---|---|
| 1 KiB | 8 ms | 0.3 ms | 0 |
| 1 MiB | 361 ms | 336 ms | 230 |
