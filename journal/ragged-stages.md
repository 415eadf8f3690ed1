# Sparse, open and uneven stages

## The problem

The rank fell with progress only in a whole, full mesh, and pilots worked only if flows were
proportional. Every workload we had was of that kind, and no Spark stage is. Once workloads could be
ragged (30% of flows absent, the rest lognormal), rack ran at 1.32 times Sincronia when declared, and
at 1.06 times Aalo when not.

## What has to be known

We assumed that it was the remaining bottleneck, a maximum of falling values, and sketched three ways
to carry it through a sparse graph: naming the host that holds the maximum, a token that sweeps the
hosts, and a claimed finishing time that decays. Each needs corrections to travel from the very host
that is blocked and silent. Before building one we asked the fluid model what would do instead.

| Fluid mean over Sincronia's | rack | ragged rack | trace |
|---|---|---|---|
| Exact bottleneck | 1.003 | 0.994 | 1.009 |
| Frozen at admission | 1.177 | 1.194 | |
| Whole bottleneck less the most that one host has moved | 1.374 | 1.230 | 1.825 |
| Whole bottleneck × share of all bytes left | 1.030 | 1.018 | 1.132 |
| The same, with the share to the power of 0.7 | 1.004 | 0.993 | 1.057 |
| That share from 32 samples | 1.018 | 1.010 | 1.076 |
| From 16 samples | 1.034 | 1.027 | 1.063 |

Rack figures are means of six seeds. So an *average* nearly does, and an average can be sampled. Pick
32 points in the coflow's bytes, let whoever receives one set a bit, and merge by union. That needs no
table of peers, no clock and no particular graph, and news takes any path.

## Details that mattered

- **Where the marks fall.** At even spaces, 32 equal receivers would each own one mark at the same
  point of its work, and all would fall at once. So the spacing decides only who owns a mark, and the
  golden ratio decides when it is due.
- **Who owns them.** Dealing by the square of a receiver's bytes gained 1% on ragged rack. Giving
  senders marks as well gained nothing.
- **Islands.** Our first test of a sparse stage failed, because its checkerboard was two separate
  graphs and neither half ever saw more than half the marks fall. Each island now has its own.
- **Growth.** An open coflow's length is unknown, so the line of marks grows and is halved. An estimate
  covers the batches still to come: the rank never falls below it less what one host has moved.
- **A host's own bytes left, as a floor,** looked safe and cost 5 to 8%. It demotes a coflow on the one
  link that decides when it ends, while the others go on serving it.

We had hoped to delete the mesh's bounds. Simulated, marks alone were 1.3% slower on 16 hosts, 1.5% on
rack and 3% on the trace, and no weighting closed that in the fluid model. Both stay.

## Sizes undeclared

The old rule was the pilots' projection less what had moved. With uneven flows the projection is the
largest of many small samples, so it is too high and the subtraction never brings it down. Multiplying
by the share left does.

| Simulated mean over Aalo's | 16 hosts | rack | ragged rack |
|---|---|---|---|
| Pilots for a mesh only, less what has moved | 0.84 | 0.76 | 1.06 |
| **Pilots for all, times the share left** | 0.73 | 0.69 | 0.79 |

What failed:

- Projecting from every flow that has begun, in place of the pilots. A flow that has had one datagram
  drags the mean down: plain rack lost 7% against the old rule.
- Keeping the subtraction as a floor. Ragged rack went back to 0.93.
- Counting bytes towards the marks while a pilot still moves. A narrow coflow's projection is then
  just what it has moved, so it looked finished from its first byte, and 4 hosts lost 11%.
- Running undeclared flows one after another, so that they end one by one. It lost 1 to 2%.

The power of the share is 0.6 for every coflow. At 0.7 undeclared ragged rack was 1% faster, but the
undeclared trace 5% slower than under the old rule. Declared stages hardly tell the two apart.

## Batches

Open coflows in four batches ran 4 to 5% behind whole ones on ragged rack. About 3% is the calls: to
open, add and seal costs 19 ms more than to submit, on busy links of 100 Mbps. The rest came from
serving batches in order, which starts the last one's senders late. That order exists for a reader
that waits for one batch, so it now holds only for batches that go to one host.

A width exponent of 0.5 would gain 0.7% on ragged rack and 2% on ragged crowd, and lose 0.2 to 0.7% on
rack, the trace and fleet. It stays at 0.4.

### Pilots in open coflows

An open coflow has no shape from which to pick diagonals, so at first all its flows crept forward together and its
size showed late. Of two undeclared open stages that start together, the one of 1,000 ms ended at 1,900. Now one
flow in four is a pilot, picked by the golden ratio from its number, and it ends at 1,322 (`ed755df`).

| Undeclared in four batches, mean over Aalo's | No pilots | **One in 4** | One in 6 | One in 8 |
|---|---|---|---|---|
| Ragged rack, seeds 1 to 18 | 0.820 | 0.799 | 0.807 | |
| Rack, seeds 7 to 10 | 0.809 | 0.769 | | 0.764 |
| 16 hosts at 100 Mbit/s, the same seeds | 0.912 | 0.875 | | 0.878 |
| 8 hosts at 500 Mbit/s, ragged, the same seeds | 1.059 | 1.072 | | 1.091 |
| Ragged crowd, seeds 1 and 2 | 0.612 | 0.633 | | |

The last two rows lose. We kept it for the rack, where the gain is larger and the load is ordinary. A fallback for hosts
that draw no pilot changed the means by under 1%, and was left out.

## What is left

At first ragged rack in batches took 1.16 times Sincronia when declared, and we wanted 1.15. The work on
[slow links](control-bytes.md) brought it to 1.13, with no change to the rank. We then looked for the 10% that would
reach 1.03, and did not find it. Each row here removes one cost, on ragged rack in four batches, seeds 1 to 6 or 1 to 8.

| What if | Change in the mean |
|---|---|
| Control datagrams never wait in a downlink's queue | -4.5% |
| Nor in an uplink's | -5.3% together |
| Every stage is four times as long, so that fixed delays count less | -5.4% |
| Headers, messages and pacing take nothing of the link (fluid model, 2.5%) | -3.5% |
| The disk is ten times as fast as the link | -1.3% |

So the rank is not the cost: with exact state the fluid model gives it 0.99. A stage that takes 5 ms alone takes 31 whole
and 46 in batches, because each hop waits behind data at some busy host. A network that let control datagrams pass would
give 1.07, but ours has only FIFO queues. That queue is also what keeps a busy link full, and every attempt to shorten it
gave back as much as it gained:

| Tried, and not kept | Change in the mean |
|---|---|
| Slow the grants while the measured queue is above a target, in ten settings | -0.1 to +2.1%, with p99 slowdown down from 9.3 to between 7.2 and 8.7 |
| A window of 2 to 5 quanta for 15 to 30 ms after a call or a small stage's share | 0 to +0.6% |
| A smaller backlog at the disk for flows within a host, or for all | -0.1 to +0.4% |
| Bursts of one datagram | -0.4%, and control at 0.99% |
| Flows in order of the share that is left, not the bytes | -0.3% on 16 other seeds, and +0.2% on ragged crowd |
| Bytes left rounded to an octave or down to an eighth of one, for steadier pairs | +0.3 to +1.2% |
| No offers while better coflows have lately filled the uplink | -0.3 to +0.3% |
| A coflow yields on the links that are not its bottleneck (fluid model) | +1.4% at best |

A regression over 746 runs with 16 margins and exponents drawn at random found no setting worth more than 0.4%. One run
varies by 0.8% with any small change, so single sweeps had shown several gains of 0.5% that were not there.

[The current figures](../docs/performance/order.md#uneven-stages-and-links) are from seeds that were used for none of this.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `FALL_EXPONENT` | 0.6 | A coflow moves up while its slowest host still has much to do | It is passed just before its end |
| `OPEN_STRIDE` | 4 | The size shows sooner, from a smaller sample | The reverse |

## Figures of 0.3.0

scripts/figures.py ragged --workloads rack crowd --dir reports

In these [ragged](../docs/workloads.md) workloads a quarter of the flows are absent, and the sizes of the rest have a long tail. With
`--batches 4` a stage is opened, given its senders in four batches, and sealed. Each cell is the ratio of mean completion
times: its mean over the seeds, and its range.

| Workload | Submitted | Declared, over Sincronia | Undeclared, over Aalo |
|---|---|---|---|
| Ragged rack | Whole | 1.12 (1.08 to 1.15) | 0.86 (0.76 to 0.98) |
| Ragged rack | In four batches | 1.14 (1.10 to 1.17) | 0.86 (0.76 to 0.96) |
| Ragged crowd | Whole | 1.13 (1.12 to 1.15) | 0.67 (0.65 to 0.68) |
| Ragged crowd | In four batches | 1.14 (1.12 to 1.16) | 0.65 (0.63 to 0.67) |

On rack the distance from Sincronia comes from the slow link: headers and messages take their share, and each hop of admission and of the verdict waits
behind data. On crowd it comes from the rank, which weighs a stage's bottleneck more than is best when every link is full.
