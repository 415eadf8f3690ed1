# Performance

This page has the simulated results for order: completion times, guards, control traffic and stale views. The others
are by topic. The tables here are of 0.3.0, except for [this release's means](#this-release).

| Page | Figures |
|---|---|
| [Against TCP](tcp.md) | Stage times and CPU beside plain TCP, at real link speeds |
| [What the order costs](order.md) | The worst stages, weights and priorities, uneven stages, long paths and a shared core |
| [Data path](datapath.md) | Throughput, CPU, small stages, memory and recovery |
| [Scale](scale.md) | Real runs of 48 and 264 hosts, 50,000 live coflows, control traffic and simulated extremes |
| [Faults and overload](faults.md) | Seeded faults, a bad host, a rack cut off, and hosts starved of CPU |
| [Copies](copies.md) | Second copies, repairs, moves and remote reads, and reads across kills |
| [Fleet](fleet.md) | Hosts that come and go, a steady rate of stages, and overload |
| [Spark](../../docs/performance/spark.md) | Stage and query times against stock shuffle |
| [Python](../../docs/performance/python.md) | Dask against its own shuffle, and the shuffle class against Arrow Flight |

## Method

Every figure on this page is **simulated**, at full scale, by the protocol code that ships ([testing.md](../../docs/testing.md)).
A simulation does not depend on the machine, and one seed repeats it exactly. Every stage completed in every run.
[workloads.md](../../docs/workloads.md) defines the terms.

Each section names its table of `scripts/figures.py`, which runs `tagflow generate`, `sim` and `ideal`, and prints it:

    scripts/figures.py means guards --workloads rack crowd trace --trace FB2010-1Hr-150-0.txt --dir reports

Datagrams are 8,972 bytes, a round trip is 100 µs, a sync takes 1 ms, and a disk is as fast as its link. Rack moves
single datagrams, trace and crowd 1 MiB chunks, and fleet 8 MiB chunks.

| Workload | Hosts | Stages | Flows | Load | Seeds | CPU for one run |
|---|---|---|---|---|---|---|
| trace | 150 at 2^30 bit/s | 526 in an hour | 706,397 | 37 TB in all | | Half an hour |
| fleet | 4,000 at 25 Gbps | 5,000 in 300 s, with a burst of 3x for 30 s | 17 million | 35% | 201 | 3 to 4 hours |
| crowd | 150 at 25 Gbps | 2,000 in 0.2 s, most of them active at once | 430,000 | 40 times what the links carry in that time | 201 to 203 | Minutes |
| rack | 48 at 100 Mbit/s | 400 in 40 s | 80,000 | 50% | 201 to 206 | Seconds |

The trace is the [Facebook trace](../../docs/workloads.md#the-coflow-benchmark-trace) of Chowdhury, Zhong and Stoica, and the defaults were
partly chosen on it. The others are [named workloads](../../docs/workloads.md#generating-one). Nothing was tuned on these seeds, and a figure is the mean over them.

*Ideal* figures come from a [fluid model](../../tools/measure/src/fluid/README.md) on the same workloads, with exact shared state and no delay,
headers or disk. Sincronia is a central scheduler that knows every size, and Aalo is one that knows none. *Gain* is fair sharing's mean
over the policy's, using the faster of `fair` and ideal fair.

## This release

The mean stage time under `fifo-tiers`, in ms. `hall` has seeds 201 to 203, with `--rack-hosts 40 --oversubscription 4`.

| Workload | 0.4.0 | 0.5.0 | Control bytes on 0.5.0's worst link |
|---|---|---|---|
| trace | 22,379 | 22,378 | 0.24% |
| crowd | 1,090 | 1,090 | 0.06% |
| rack | 524 | 525 | 0.83% |
| hall | 234 | 233 | 0.04% |

## Mean completion time

Table `means`. The brackets hold the range of the seeds.

| Seconds | `fair` | `fifo-lm` | `fifo-tiers` | Ideal fair | Ideal Baraat | Ideal Sincronia | Gain | Over Sincronia |
|---|---|---|---|---|---|---|---|---|
| trace | 61.2 | 38.1 | **22.4** | 55.6 | 37.2 | 21.5 | 2.5 | 1.04 |
| crowd | 4.88 | 3.38 | **1.09** | 4.79 | 3.82 | 0.987 | 4.4 | 1.10 (1.10 to 1.11) |
| rack | 1.62 | 1.03 | **0.523** | 1.59 | 0.910 | 0.467 | 3.0 | 1.12 |

On crowd the distance from Sincronia is the rank's. On rack, headers and credit take a share of each slow link, and
admission and the verdict add to each stage.

### Fleet

On `tagflow generate fleet --seed 201`, `fifo-tiers` takes **4.57 s**. Ideal fair sharing takes 20.1 s, Baraat 8.35, Aalo 8.60 and Sincronia 4.54. That is a gain of 4.4,
at 1.01 times Sincronia, with control at 0.05% of the worst link. [order.md](order.md#a-shared-core) has the same cluster in racks.

## Gain against load

Table `loads`. Order helps only where stages meet on a link. At 5% load, the ideal's lack of headers and messages is worth more. Gains here
are over ideal fair sharing.

| Workload | Load | Ideal fair, s | Gain of `fifo-tiers` | Gain of ideal Sincronia | Largest 1% over ideal fair |
|---|---|---|---|---|---|
| rack | 5% | 0.0379 | 0.95 | 1.19 | 1.03 (1.01 to 1.04) |
| rack | 10% | 0.0931 | 1.18 | 1.40 | 1.00 (0.96 to 1.03) |
| rack | 20% | 0.261 | 1.61 | 1.82 | 0.99 (0.92 to 1.03) |
| rack | 35% | 0.727 | 2.30 | 2.56 | 0.91 (0.80 to 0.99) |
| rack | 65% | 3.08 | 3.81 | 4.26 | 0.92 (0.78 to 1.14) |
| rack | 80% | 5.02 | 4.33 | 4.86 | 0.95 (0.81 to 1.07) |

A small stage passes a large one, so the largest can lose by the order. Rack's largest 1% are four stages, so one workload can be well above the mean.

## Guards, and undeclared sizes

Table `guards`. All for `fifo-tiers`, with the ratio to ideal fair sharing in brackets. *Undeclared* runs with `--undeclared`.

| Workload | Sizes | p99, s | Largest 1%, s | p99 slowdown | Mean, s | Ideal Aalo's mean |
|---|---|---|---|---|---|---|
| crowd | declared | 9.2 (0.78) | 10.4 (0.91) | 35.3 | 1.09 | 2.04 |
| crowd | undeclared | 9.4 (0.80) | 10.6 (0.92) | 39.6 | 1.19 | 2.04 |
| rack | declared | 8.3 (0.57) | 12.0 (0.84) | 5.4 | 0.525 | 0.751 |
| rack | undeclared | 8.6 (0.59) | 12.8 (0.89) | 5.6 | 0.553 | 0.751 |

## Control traffic

Table `control`: the share of the worst link, in its worst direction and 10 s, in the worst run.

| Workload | `fair` | `fifo-lm` | `fifo-tiers` |
|---|---|---|---|
| trace | 0.15% | 0.24% | 0.17% |
| crowd | 0.06% | 0.07% | 0.06% |
| rack | 0.82% | 0.84% | 0.80% |
| rack at 100 Mbit/s, MTU 1500, in four batches | 0.91% | 0.92% | 0.91% |
| The same at 200 Mbit/s | 0.76% | 0.77% | 0.77% |
| At 500 Mbit/s | 0.52% | 0.50% | 0.53% |
| At 1 Gbps | 0.44% | 0.44% | 0.45% |

Small datagrams and open stages are the costliest form. At 100 Mbit/s it also runs ragged. Faster links carry the same stages in less time.

## Stale views and skewed clocks

Table `stale`, for `fifo-tiers`. `--stale-ms N` withholds what each host learns of others' progress by a different time, up to N.
*Disagreement* is how often two hosts that both queue a pair of coflows order them differently. The last column is the share of the pairs that wait on
one link in which the later coflow is ahead.

| Workload | Condition | Change in the mean | Disagreement | Out of arrival order |
|---|---|---|---|---|
| trace | none | | 0.0% | 56% |
| rack | none | | 0.3% | 70% |
| crowd | none | | 1.4% | 51% |
| crowd | `--stale-ms 50` | +0.8% | 2.5% | 51% |
| crowd | `--stale-ms 500` | +3.1% | 5.8% | 51% |
| crowd | `--clock-skew-ms 5000` | 0.0% | 1.5% | 51% |

These clusters have no racks. [With racks](order.md), 50 ms cost 13% in an earlier release. The same test does detect a rank that diverges ([journal](../progress-and-stale-views.md)).
