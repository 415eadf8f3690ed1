# Tenants' weights, and priorities

## The problem

The rank favours small coflows, so a team that cuts a stage into a hundred passes everyone. And nothing could say that a
stage is urgent.

## Shares

A rank cannot give shares: it is fixed for a coflow, and a share depends on who else is on each link. So this is the one part of the order
that each link decides by itself. Two ends may prefer different tenants at some moment. The one that falls behind on a link then gains
precedence there, and the matching of offers and grants does the rest.

| Design | Verdict |
|---|---|
| Rank by the sum of a tenant's live coflows | Needs every host to know the sum. Not built |
| Rounds, in which each tenant has its share and the rank decides | A tenant that has used its round waits for the next, tiny stages included. Not built |
| Weighted fair queueing between tenants | The row with no lead below |
| **The same, but the rank decides until a tenant leads by a margin** | Chosen |

Simulated rack, seeds 1 to 6, with the stages dealt in turn to four tenants of equal weight. The mean is over that with no weights.

| Lead | Steps, and quanta of excess | Mean | Control bytes |
|---|---|---|---|
| 0 | 127 in 32 | 1.68 | 1.15% |
| 10 ms | | 1.64 | 1.12% |
| 50 ms | | 1.62 | 1.08% |
| 200 ms | | 1.56 | 1.01% |
| 50 ms | 8 in 32 | 1.55 | 1.02% |
| | **4 in 32** | 1.55 | 1.02% |
| | 2 in 32 | 1.54 | 1.02% |
| | 4 in 128 | 1.55 | 1.02% |

We hoped that a lead would save most of the mean, since most stages are short. It saves little, because the mean is made of the long ones, and
those must share. At 200 ms the worst stage took 14 times its fair time, against 6 at 50 ms, and a share would hold only over several seconds.

The first version (dd3e4b4) compared excess finely. Tenants then changed places at every quantum, and senders handed back the credit that they had just been given.
Coarse steps gained as much as four times the lead.

A tenant's lead outlives its coflows on the link, until the others catch up. Otherwise a client that sends one small stage at a time would start
afresh with each.

Weights stop at hosts' own links. Rack-mates' reports carry ranks and no tenants, so two tenants that meet only on a rack's link to the core are served by rank.
Sharing that link needs the tenant and its weight in each report, and a division by weight before the one by rank. It is not built.

## The default

Shares cost the mean 9 to 27% with two tenants, and 66 to 78% with sixteen ([figures](../docs/performance/order.md#tenants)). With a tenant for each stage, this is
fair sharing between coflows, which is what Tagflow exists to beat. So tenants have no weight by default, and count as one. A team that
splits its stages then still gains, but its victims fall [overdue](overdue.md). That bound is in shares of coflows, so it weakens with the number of pieces that are under way at once.

One team can be contained without dividing the others: give only that team a weight.

## Priorities

We considered making a priority a factor of 64 on the weight, which needs no mechanism of its own. But an urgent stage of a tenant of weight 1 would lose to
one of weight 100, and a level that means "first" is easier to use. So priority is strict, the operator's cap is the protection, and the lowest lives on turns.

Each priority has its own tenants' counts. With one set, an urgent flow that took most of a link would push all other tenants to the same floor, and their weights would stop counting.

A priority does not pass what is already queued in the network. Beside a busy rack, an urgent stage took up to 66 ms longer than alone at 100 Mbit/s, and 11 ms at
5 Gbps. For a stage of a few milliseconds that is several times its time.

## Where they are decided

The host that takes a submission looks up the weight and the cap, and the record keeps them. Looking them up on each link would have cost no
bytes, but a half-finished change of the configuration would give two orders, and members would need the priority anyway.
