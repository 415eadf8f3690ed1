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

### A rack's link to the core

At first weights stopped at hosts' own links, since rack-mates' reports carried only ranks. Now each want names its class, and the link's rate is divided by
priority, then by weight, then by rank. Rates are divided anew in each round, so no lead is kept there. Three things would each have let a tenant win by splitting:

| Trap | Rule |
|---|---|
| A report names four coflows, and the rest count with the last | Each class's best is named first, and the rest count with their own class |
| A host has 32 shares, and the worst waits | The class with the most gives one up |
| A coflow is charged for the better ones on its host | Only for those of its own class, and higher priorities |

Simulated, a stage beside fifty pieces of another tenant has 84 to 95% of its half, the learning of the link's rate included. The tenant with the pieces ended only 67 to 84% of its half meanwhile.
A host whose piece ends idles until its mates' next reports, and each piece lasted about 14 rounds. Without weights the same pieces also leave 6 to 12% of the link unused.

## The default

Shares cost the mean 9 to 27% with two tenants, and 66 to 78% with sixteen ([figures](../docs/performance/order.md#tenants)). With a tenant for each stage, this is
fair sharing between coflows, which is what Tagflow exists to beat. So tenants have no weight by default, and count as one. A team that
splits its stages then still gains, but its victims fall [overdue](overdue.md). That bound is in shares of coflows, so it weakens with the number of pieces that are under way at once.

One team can be contained without dividing the others: give only that team a weight.

## Priorities

We considered making a priority a factor of 64 on the weight, which needs no mechanism of its own. But an urgent stage of a tenant of weight 1 would lose to
one of weight 100, and a level that means "first" is easier to use. So priority is strict, the operator's cap is the protection, and the lowest lives on turns.

Each priority has its own tenants' counts. With one set, an urgent flow that took most of a link would push all other tenants to the same floor, and their weights would stop counting.

### Short urgent stages

With the order alone, a stage of 30 ms took 2.1 times as long beside a load. We first blamed the harness, whose clients shared Python's lock. With a process of its own the stage still took
1.9 to 2.1 times. A simulated trace of one flow of 20 ms at 100 Mbit/s, beside a mesh of eight hosts, showed where its extra 24 ms went:

| Cause | About |
|---|---|
| The share, the offer and the grant each wait 1 ms at an uplink and 2 to 3 at a downlink | 9 ms |
| Demand starts at one quantum and grows by one, over a round trip of three or four | 7 ms |
| The load's bytes fill the disk's limit, and stand before the stage's at the disk | 3 ms |
| The verdict's hops | 5 ms |

The network knows no order, and a link that is 98% full has a queue of one or two quanta. Options, simulated at 100 Mbit/s, in ms:

| | Mesh of 4 in a load on 4 | Mesh of 8 in 8 | One flow in 8 | A tenth of the mesh of 8 |
|---|---|---|---|---|
| Alone | 30 | 32 | 25 | 7 |
| The order alone | 42 | 48 | 49 | 25 |
| Three more quanta of first demand | 42 | 48 | 42 | 25 |
| Grants that run ahead of the pace | 42 | 50 | 51 | 25 |
| Room beyond the disk's limit | 37 | 47 | 48 | 26 |
| Lower priorities get one grant at a time | 42 | 45 | 42 | 21 |
| Demand, offers, the disk's room and one grant at a time | 37 | 43 | 39 | 22 |
| The same, and senders hold lower credit throughout | 53 | 71 | 46 | 22 |
| **Instead they hand it back, and receivers grant none, for six quanta** | 36 | 39 | 38 | 18 |
| The same throughout | 35 | 39 | 37 | 15 |

Held credit probably lapses, and the sender then seems silent for the urgent flow too. Room beyond the window did nothing at 100 Mbit/s, and at 1 Gbps it raised the mesh of 8 from 33 to 38 ms, so it went.
A rush that also covers the verdict's hops gains another 5%.

Real daemons at 1 Gbps are slower than that allowed for, and the rush ended before the stage did. For a mesh that takes 34 ms alone, the medians of three runs were 57 ms with no rush and 49 with it. With a stop of at least 6 ms it took 40,
with half as much time again for the bottleneck 43, and with both 38. Stopping lower priorities throughout gave 40.
The final build then took 33 to 42 ms on the same machine, against 29 alone, so these runs are noisy and the gain is less sure than it looked.

Making way idles links. One client of tiny urgent stages could stop a host's other traffic while moving nothing. So rushes have a budget of a fifth of the time, beyond what their own bytes use.
A stage that finds it spent has only the headroom.

What remains is about eight quanta and a sync. The first hop meets the queue that was there, credit at senders outside the stage still comes, and keepers outside it do not make way.
So a stage of under about 30 quanta can miss 1.3 times, and on real daemons at 1 Gbps one of under 40 ms. We did not trace why those lose twice what the simulator does. Sending the first bytes with no grant would save two of the hops. Short queues at all times would cost every stage throughput.

## Where they are decided

The host that takes a submission looks up the weight and the cap, and the record keeps them. Looking them up on each link would have cost no
bytes, but a half-finished change of the configuration would give two orders, and members would need the priority anyway.
