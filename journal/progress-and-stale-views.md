# Learning progress, and stale views

## The problem

The rank needs a coflow's remaining bottleneck: the most that any of its hosts has left. Freezing it
at admission costs 24% on fleet. But it is a maximum of falling values, and no one merged field can
carry that. Merging by maximum freezes it, and taking the newest lets a finished host promote a giant.

## Options

**Ask the steward.** Hosts report changes of tier to the host that admitted the coflow, and it tells
everyone. It is simple and exact, but it is a coordinator for order. Not built.

**Two hops over the peers' latest.** Each host sends what it has left and the maximum over its
unfinished peers. The value can rise and fall, a host with one slow peer left sees too little, and
waiting hosts need a notice for each flow at each change of tier: on fleet, more notices than data
chunks. Not built.

**Upper bounds that only fall.** What is left only falls, so an old report is still a true upper
bound. A receiver that has heard from *every* sender has a bound for all senders. Bounds merge by
minimum, so the best-informed host's view spreads on the ordinary traffic, and order, loss and
duplicates do not matter. A host where the coflow waits hears at each turn. We built this. It needs
a full mesh; other coflows use a sample ([ragged-stages.md](ragged-stages.md)).

We feared that peers that finish early would leave stale, high entries and hold the bound up. They do,
at most hosts. But the bottleneck host talks to everyone until the end, and one good view is enough:
fleet runs at 4.60 s against 4.56 with exact shared state.

## Does staleness matter?

Simulated, seed 1. Each cell is the mean in seconds, then the share of pairs of coflows that two hosts
order differently. Exact progress (a 256th of an octave) is commit 8d9eb37, removed in 4fbef8b. Local
bytes is a switch in 18662e4, removed in f16104c.

| Rank from | Views stale by up to | fleet | crowd |
|---|---|---|---|
| Each host's own bytes left | | 5.40, 8.6% | 1.38, 12.9% |
| Exact bounds | 0 | | 1.15, 1.7% |
| | 50 ms | 4.62, 0.25% | 1.16, 2.9% |
| | 500 ms | 4.64, 0.47% | 1.19, 6.9% |
| **Bounds in tiers** | 0 | 4.60, 0.26% | 1.16, 1.6% |
| | 50 ms | 4.60, 0.28% | 1.16, 2.7% |
| | 500 ms | 4.62, 0.61% | 1.20, 6.7% |

The test does detect divergence: ranking from local bytes disagrees 8 to 33 times as often, and costs
17 to 19%.

**Our guess was wrong about why the order holds.** We expected tiers to be what resists staleness, and
exact but stale progress to diverge. It does not. Two coflows swap places only when their sizes are
close, and then it hardly matters which goes first; and since the one being served only improves,
staleness delays a swap that would seldom happen. What matters is that every host ranks by the *same
quantity*. Tiers stay because they fit in a byte, and because a rank that changes seldom is cheap
to keep sorted.

## Coflows that are not a mesh

Without a mesh no host can bound the rest, so the rank stays as declared. We tried the declared
bottleneck less what the host furthest ahead has moved (commit 85765b9, removed in 89f8a90), on the usual
workloads with the mesh hidden from the transport.

| Transport alone, simulated, mean s | rack, seeds 1, 2, 3 | crowd |
|---|---|---|
| As declared | 0.717, 0.654, 0.564 | 1.18 |
| Less what has moved | 0.671, 0.629, 0.505 | 1.26 |

It wins 4 to 10% on one and loses 7% on the other, presumably because under heavy contention the host
furthest ahead is seldom the bottleneck. It remains only as a floor under the sample
that [ragged-stages.md](ragged-stages.md) describes.
