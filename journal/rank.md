# The rank

## The problem

Every host must put coflows in the same order, and that order must be nearly as good as a central
scheduler's. The starting design was ticket time + 128 × the remaining bottleneck, rounded up to a
power of two. In a fluid model that is level with Sincronia on trace, fleet and rack, but 25% behind
on crowd, where a thousand coflows compete and how many links a coflow blocks matters as much as for how long.

## Sizes declared

First in a fluid model with exact shared state (seed 1, mean seconds, no share for turns). *Width* is
total bytes over bottleneck bytes.

| Size in the rank | trace | fleet | crowd | rack |
|---|---|---|---|---|
| Sincronia, for reference | 21.60 | 4.59 | 1.057 | 0.560 |
| Bottleneck, powers of two | | | 1.300 | 0.563 |
| Bottleneck, four tiers to a doubling | 21.25 | 4.59 | 1.264 | 0.563 |
| **× width at admission ^ 0.4** | 21.41 | 4.56 | 1.163 | 0.556 |
| × width at admission ^ 0.7 | 22.03 | 4.66 | 1.146 | 0.563 |
| × width at admission ^ 1 (total bytes) | 22.00 | 4.85 | 1.155 | 0.587 |
| × current width ^ 0.5 | 22.99 | 4.55 | 1.129 | |
| × current width ^ 0.7 | 23.32 | 4.58 | 1.100 | |

The current width would get crowd within 1.05 of Sincronia, but costs the trace 9%, and needs a
fourth byte of progress. The trace is the only real workload, so we kept the width from admission,
which is carried and cannot go stale. A factor of 32 in place of 128 changed nothing.

Then in the real protocol, simulated (switches in commit 18662e4, removed in f16104c):

| Rank | trace | fleet | crowd | rack* |
|---|---|---|---|---|
| Starting design: powers of two, no width | 22.22 | 4.68 | 1.31 | |
| Frozen at admission (factor 16) | 23.55 | 5.69 | 1.20 | 0.712 |
| **Four tiers to a doubling, width ^ 0.4** | 22.05 | 4.60 | 1.16 | 0.614 |
| The same, width ^ 0.6 | | | 1.14 | |

\* The transport alone, before grants were paced.

## Sizes undeclared

The starting design ranks by the bottleneck bytes served so far. That is Aalo's idea, and it has
Aalo's flaw: the rank is worst just when the coflow is about to finish.

Width alone did not help. In the fluid model, multiplying by min(senders, receivers) took crowd from
1.80 to 1.42 s and rack from 0.96 to 0.88, but fleet from 7.8 to 8.3 and the trace from 28.7 to 29.9.

Sampling did. Philae runs a few pilot flows and has a coordinator estimate the size. We need no
coordinator: the pilots are the diagonals of the sender × receiver matrix, so both ends of a flow know
it is one, and every host has some. A host's pilot bytes so far, times min(senders, receivers), is
a growing estimate of its load that settles when the pilots end. It merges by maximum like any other
progress, and there is no "sampling phase" to agree on.

| Simulated, mean s | trace | fleet | crowd | rack* |
|---|---|---|---|---|
| Ideal Aalo | 36.2 | 8.00 | 2.05 | 0.932 |
| Bytes served so far | 30.04 | 7.38 | 1.89 | 1.07 |
| **Pilots** | 22.50 | 5.27 | 1.63 | 0.72 |
| Sizes declared, for reference | 22.05 | 4.60 | 1.16 | 0.61 |

The estimate of what is left is the projection less what has moved, but at least a fraction of what
has moved, in case the pilots were small. On rack a floor of 1, 1/2, 1/4 and 1/8 gave 0.93, 0.81, 0.75
and 0.72 s; 1/16 was no better on other seeds.

Pilots assume that a host's flows are alike, as they are in these workloads, where a flow is a
sender's weight times a receiver's size. With uneven flows this rule did no better than bytes served,
and [ragged-stages.md](ragged-stages.md) tells what replaced the subtraction and the floor.

## Small clusters

On 4 and 8 hosts the starting design was up to 12% behind Sincronia in the fluid model, and we
suspected that a factor of 128 lets age win too soon when stages last milliseconds. It does not. The
loss came from the powers of two: on one such seed they give 1.08 times Sincronia, and our rank 1.01.

| Fluid mean over Sincronia's, six seeds | 4 hosts | 8 hosts | 16 hosts | rack |
|---|---|---|---|---|
| **The rank as it is** | 0.992 | 0.997 | 1.000 | 1.001 |
| No tiers, and a factor of 8 | 1.023 | 1.032 | 1.057 | 1.012 |
| 32 | 0.994 | 0.995 | 1.002 | 1.003 |
| 1,024 | 0.993 | 0.994 | 1.000 | 1.003 |
| Each link's load times its number of coflows | 0.996 | 0.995 | 1.009 | 1.011 |

In the simulator, telling every host the exact bottleneck changed these workloads by under 1%. What
is left there belongs to the transport and to admission.

## Crowd, again

When every link is saturated a coflow costs others its total bytes, and when few are, its
bottleneck. Ranking by total bytes left takes crowd from 1.11 to 1.03 times Sincronia in the fluid
model, and the trace from 1.01 to 1.09. No fixed blend served both. So we let each host slide from
one to the other, by how many coflows waited on its links when a coflow opened. Simulated, crowd went
from 1.07 to between 1.04 and 1.05, and hosts no longer computed the same rank. Merging their choices
by minimum restores agreement, but gained only with thresholds so low (three coflows) that calm clusters cross them.
Three percent at 40 times overload did not pay for that, and we left it out.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `LATENESS` | 128 | Age counts for less | Small stages wait behind large ones that have aged |
| `WIDTH_EXPONENT` | 0.4 | Better when every link is full | Better when few are |
| `LEAST_LEFT_DIVISOR` | 16 | A coflow that keeps growing sinks later | A nearly finished one stays behind |
