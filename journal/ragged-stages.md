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

## Where it ended

Simulated, on seeds used for no choice above: four of ragged rack and one of ragged crowd.

| Mean over the ideal's | rack, whole | rack, four batches | crowd, whole | crowd, four batches |
|---|---|---|---|---|
| Declared, over Sincronia | 1.14 | 1.16 | 1.12 | 1.13 |
| Undeclared, over Aalo | 0.74 | 0.77 | 0.66 | 0.64 |

We wanted 1.15 at worst when declared, and rack in batches misses it (1.17 on the six seeds that we
tuned on). Plain rack, with the mesh's bounds, is at 1.12, and an exact bottleneck did no better than
the marks on ragged rack. So what remains is the cost of the transport and of the calls, not the rank.
