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

#### Short pieces

We first reported that a tenant of 40 ms pieces had only 67 to 84% of its half. That counted whole pieces, and missed those under way. Timed to its last piece it has 84 to 107%.
The real fault was the reverse, and showed with shorter pieces: the *other* tenant lost its share. A sender took credit until its coflow owed four quanta, and the debt ended with the coflow. So each
piece began with a burst from all its hosts, the link overflowed, and the limit fell for everyone.

Simulated at 1 Gbps, in racks of eight whose link is as fast as two hosts. Each cell is the worst of three layouts on one seed: the long stage's percent of its half, and the percent of all bytes sent again.

| Pieces of | 1 ms | 4 ms | 10 ms | 40 ms |
|---|---|---|---|---|
| Credit goes back at a debt of 4 quanta | 63, 6 | 74, 15 | 77, 23 | 80, 9 |
| At half a quantum | 68, 3 | 75, 4 | 80, 11 | 87, 5 |
| **And the class's next coflows take over a debt** | 67, 3 | 79, 4 | 80, 10 | 87, 5 |
| And a new coflow starts with its class's debt | 70, 3 | 78, 4 | 81, 8 | 86, 6 |
| That, at a tenth of a quantum | 71, 3 | 77, 6 | 79, 6 | 86, 6 |

The last two leave the tenant of 1 ms pieces under 65% of its own half. The choice also helps with no tenants: on ten seeds of 24 hosts in such racks, the mean fell from 47.2 to 45.0 ms.

#### Pools

With pieces of 1 ms we took the division to be right, and blamed the limit, which stood at 72% of the link. That was wrong. A trace of each report showed two faults, both because a piece is over before the mates hear of it:

- A host of a piece wants only its bytes over a round. Each of four hosts therefore took nearly all of the tenant's part, and together they overflowed the link.
- A report's fourth want stands for all the rest. A host that had finished those four then waited behind its mates' stale reports, so the tenant moved four pieces a round whatever the limit. Being held back, it raised the limit until that flooded the link.

So a class's brief coflows now have one share, which outlives them and has one name on all hosts. In the same racks, once the link's rate is known, with the worst of three layouts and two seeds. Cells have the long stage's percent of its half, then the pieces'.

| Pooled, of a round of the host's link | 10 ms | 4 ms | 1 ms | Mean with no tenants: racks of 8, of 4, and of 8 at 25 Gbps |
|---|---|---|---|---|
| None | 88, 101 | 85, 81 | 68, 77 | 58.8, 85.3, 27.7 ms |
| Under 0.3, always | 85, 108 | 90, 96 | 87, 100 | 59.7, 86.1, 27.6 |
| Under 0.7, always | 93, 93 | 90, 96 | 87, 100 | 60.2, 85.2, 27.8 |
| Under 1, when tenants compete or a host has over four (one seed; `006590a`) | 94, 94 | 95, 98 | 86, 99 | 58.8, 85.3, 27.7 |

A pool gives up the order among its coflows on different hosts, which is the 2%. The last row looked free, but we had tried only fast links. At 100 Mbit/s in racks of twelve a round is 130 ms, nearly every coflow
is brief, and a mean with no tenants went from 354 to 824 ms. So nothing is pooled without weights, and brief also has a bound in quanta. On half of that workload with two tenants, means in ms on two seeds:

| Pooled | Mean | |
|---|---|---|
| None | 358, 408 | |
| Under a round | 549, 659 | |
| Under 0.3 of a round | 371, 478 | |
| Under a round and 6 quanta | 358, 426 | Pieces of 7 ms at 1 Gbps, just too large for it, had 77% |
| **Under a round and 10 quanta** | 371, 427 | They have 96% |

A weighted tenant is pooled even where it has no rival. Otherwise single flows of 1 ms had 68%: they blocked each other on their receivers' link.

A third fault showed where both tenants are on the same hosts. The search for a flow that may go gave up after 128, so a backlog of 32 pieces hid the other tenant. Counting for each class took the long stage from 77 to 90%.

With hundreds of pieces waiting, the pool had its bytes but finished only 61 to 82% of its half in whole pieces. Each turn offered a flow from far back, which then took ordinary credit from the pool as if it were the best.
Now a coflow behind the pool's first ten quanta goes only when a quantum has been left unused, and that is 94 to 98%.

A sender's turns are still not counted against its rack's link, so a backlog gains up to 3% of each host's link. Counting them took the long stage beside pieces of 1 ms from 86 to 92% and from 84 to 91% in two layouts, and left the third at 82%.
But the means on slow links rose 3 to 8%, and the test of random loss failed.

What remained was the first 300 ms, in which the rack's first guess of its link was under half the truth. That is [the learning's](shared-core.md) affair.

We did not build a count of each tenant's bytes across the rack. It would even the two out, but a tenant that uses its part badly would then pull the other down with it.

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

#### Both ends, and the queue that was there

That rush (`572e4a8`) left stages of under 40 ms at 1.2 to 1.8 times their time alone. A trace of every message of one flow of 20 ms, simulated at 100 Mbit/s, put its extra 16 ms here:

| Cause | About |
|---|---|
| The share and the offer each wait behind a window of the load, 4 to 6 ms, and the load's credit goes on coming | 11 ms |
| One grant at a time builds the queues again, and the verdict's three hops wait in them | 3 ms |
| Grants, and the disk | 2 ms |

Real daemons showed the same steps. Sources, and syncs into memory, added nothing. What had looked like twice the simulator's loss was probably a crowded machine: on eight cores a host heard nothing for 9 ms at a time, and on twelve that went.

Simulated times in ms, in a load on four hosts. The last column is the load's time over its ideal, beside seven such flows a second.

| | Mesh, 100 Mbit/s | One flow | Mesh, 1 Gbps | One flow | The load |
|---|---|---|---|---|---|
| Alone | 29.4 | 24.6 | 25.0 | 23.5 | |
| A stop, and then one grant at a time | 34.9 | 39.4 | 27.6 | 28.1 | 1.30 |
| A stop throughout | 32.9 | 36.0 | 26.8 | 27.2 | 1.34 |
| One grant at a time, and then a window of 4 quanta for a second | 34.7 | 36.0 | 27.4 | 27.5 | 1.39 |
| A stop throughout, and that window | 32.9 | 31.3 | 26.8 | 25.8 | 1.38 |
| A stop at each end, and a whole window | 33.5 | 34.9 | 27.0 | 28.3 | 1.27 |
| **A stop at each end, and that window** | 33.1 | 32.1 | 26.8 | 26.5 | 1.30 |
| Much the same, with a window of 3 | 32.1 | 31.0 | 26.7 | 26.1 | 1.43 |

The second stop follows the bytes that are left, so it needs no guess of the stage's time, and the links work in between. On real daemons the single flow went from 39.9 to 32.1 ms at 100 Mbit/s, and from 31.5 to 27.8 at 1 Gbps.

The short window after a stage helps only the next one. A job's stages follow one another on the same hosts, so we think that is the usual case, and the figures also have a stage that comes after a calm.
It keeps at least 2 ms, so it changes nothing at 25 Gbps. A stage of over 400 quanta gains under 5% from any of this, and is left alone.

#### The neighbours

Only the stage's own hosts made way. In a trace of one flow at 100 Mbit/s, credit that other senders already held kept the receiver's link busy for 7 ms after it had stopped granting. Then the votes waited in the keepers' queues.
And the two hosts with short windows lost to neighbours with long ones, so the load paid more than when all made way.

Simulated at 100 Mbit/s, with disks of four times the link, in a load on all hosts. Each cell is one flow of 20 ms over its 24 ms alone, and then the load's time over its ideal. The flows come 1.2 s apart, so each meets a whole window.

| | 4 hosts | 12 | 48 |
|---|---|---|---|
| Its own hosts make way | 1.35, 1.17 | 1.54, 1.21 | 1.58, 1.24 |
| And recall the credit that is out | 1.30, 1.17 | 1.54, 1.21 | |
| Bursts of one datagram, in place of three | 1.26, 1.16 | 1.44, 1.19 | |
| **The senders that hold that credit make way too** | 1.21, 1.05 | 1.37, 1.09 | 1.52, 1.23 |
| That, with bursts of one datagram | 1.16, 1.05 | | |

We expected the recall to do it, but most of that credit is spent before the word arrives. The gain of the choice shrinks as fewer of the keepers are among the neighbours. It costs each neighbour's lower priorities a stop, within that host's own budget.
Bursts of one datagram would triple the wake-ups and the news on a slow link for all traffic, to gain 1 to 2 ms.

#### On the core

A coflow wants 1.15 times what it used, and lower priorities take the rest. When a rack's limit is too high but its queue is deep, nothing is lost. The lower priorities' queue then slows the urgent flow, it wants less, and they take more.
That grew worse once a path [pushed as one TCP connection](beside-tcp.md) in such a queue: a real flow of 2 s at 100 Mbit/s took 2.5 to 3.1. Simulated, on twelve seeds:

| Lower priorities leave room for | The flow, in s |
|---|---|
| What it wants | 2.54 to 4.84 |
| 1.3 times that | 2.29 to 2.95 |
| Twice | 2.29 to 2.51 |
| Twice, up to its host's link | 2.48 to 2.80 |
| **Twice, up to 1.3 times its host's link** | 2.29 to 2.51 |

The bound keeps a host at full rate from idling as much again. The price is an idle part of the link while an urgent coflow is held up elsewhere, of at most its own want.

#### What no order can remove

Bytes that were handed to a link before a stage existed stay ahead of its first messages. One flow of 2 ms at 1 Gbps takes 4.5 ms alone, so 1.3 times allows 1.35 ms more. In a trace of one that took 8.1:

| Wait | ms | Behind |
|---|---|---|
| The share, to the sender | 0.8 | Bytes sent before either host knew of the stage |
| The offer, to the receiver | 1.2 | The same |
| The grant | 0.4 | Credit given before then |
| The data and its sync | 0.9 | The same bytes, on the link and at the disk |
| The votes | 0.7 | The keepers' own load, unless they make way |

The first two are already over the allowance. They are half a burst and the pacer's lead at each uplink, which keep a link full when a thread is late. At 100 Mbit/s even one datagram on each link, half sent, is 0.36 ms.
Three hops of two links then cost 2.2 ms, and a stage of 2 ms is allowed 1.8. So the bound needs a stage that takes about 10 ms alone at 1 Gbps, and 25 to 45 ms at 100 Mbit/s, or switches that know priorities.

Real runs before the neighbours made way: a flow that came over a second after the last took 1.1 to 1.4 times its time alone. On 8 cores of a busy machine, a thousandth of the mesh took 1.39 times at 100 Mbit/s.

#### The same for every small stage

With no priority, that flow takes 64 ms beside the load. None of the remedies pays on the simulated rack, whose mean is made of long stages:

| | Mean | Small stages |
|---|---|---|
| A window of 5 quanta in place of 8 (two seeds) | +8% | That flow: 57 ms |
| Of 3.3 | +26% | 46 ms |
| Headroom for any coflow of under 64 quanta beside a longer backlog (four seeds) | 0.0% | 58 ms. Rack's stages of under 30 ms: 38.5 in place of 40.4 |
| The same up to 1,000 quanta | +0.3% | 38.4 |

Headroom is free there, and all of its gain is in the first demand. We did not time it on fast links, where 64 quanta cover most stages, so it is not in.

## Where they are decided

The host that takes a submission looks up the weight and the cap, and the record keeps them. Looking them up on each link would have cost no
bytes, but a half-finished change of the configuration would give two orders, and members would need the priority anyway.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `LEAD` | 50 ms | Shares hold only over longer spans | Weights cost the mean more |
| `EXCESS_STEPS` | 4 | Tenants change places so often that credit is handed back | A tenant waits longer for its share |
| `EXCESS_QUANTA` | 32 | A tenant waits longer for its share | It loses its share while its flows are between grants |
| `HEADROOM_QUANTA` | 4 | More of a lower priority's credit is handed back | An urgent stage starts slowly |
| `HOPS_QUANTA` | 8 | An urgent stage idles more of its links | Its messages meet longer queues |
| `CRAWL`, `CRAWL_QUANTA` | 1 s, 4 | Lower priorities are slowed for longer; queues are longer | Fewer urgent stages gain; links idle |
| `MOST_WAITING_TOLD` | 8 | More neighbours stop for an urgent stage | Its messages meet longer queues |

## Beside a saturating load, in 0.3.0

**Real:** four daemons and the fabric on an AMD EPYC virtual machine with 4 or 8 cores, disks in memory and every byte checked. One stage takes 2 s alone, on one link or in
a mesh of all four hosts. Other clients each keep a small stage under way: two with stages of a tenth of its size in the rows with no weight or priority, and eight with
a hundredth in the rest. *On the core*, eight hosts meet only on a rack's link, which is as fast as a host's. Each figure is the slowest of three runs, in seconds.

    TMPDIR=/dev/shm PYTHONPATH=clients/python/src scripts/contend.py --gbps 1

| The stage | 100 Mbit/s | 1 Gbps | The worse | The other tenant, of its share |
|---|---|---|---|---|
| Alone, on a link | 2.04 | 2.03 | | |
| Alone, in a mesh | 2.05 | 2.09 | | |
| Under `fair` | 6.13 | 5.98 | | |
| Under the default | 14.5 | 15.2 | 2.5 times `fair` | |
| On the core, under `fair` | 5.35 | 5.32 | | |
| On the core, under the default | 18.5 | 23.1 | 4.3 times `fair` | |
| Weights of 1 to 1, on a downlink | 4.12 | 4.07 | 99% of its share | 100% |
| On an uplink | 4.18 | 4.06 | 98% | 96% |
| On the core | 4.00 | 4.12 | 98% | 90% |
| On the core, beside pieces of 40 ms | 4.00 | 4.04 | 100% | 94% |
| In a mesh | 4.44 | 4.55 | 92% | 90% |
| 3 to 1, on the core | 3.03 | 2.76 | 90% | 100% |
| 3 to 1, in a mesh | 2.98 | 2.94 | 92% | 100% |
| 1 to 3, in a mesh | 8.68 | 9.08 | 92% | 87% |
| Urgent, on a downlink | 2.09 | 2.03 | 1.02 times alone | |
| On an uplink | 2.07 | 2.03 | 1.01 | |
| On the core, beside two clients | 2.35 | 2.05 | 1.15 | |
| In a mesh | 2.14 | 2.12 | 1.04 | |

Shorter urgent stages run 100 ms apart, beside the same load in a mesh, on 12 cores. A run is the mean of 20 stages, and a figure the median of three runs, in ms.

| The stage | 100 Mbit/s: alone | Urgent | | 1 Gbps: alone | Urgent | |
|---|---|---|---|---|---|---|
| A tenth of the mesh | 222 | 226 | 1.02 | 213 | 221 | 1.04 |
| A hundredth | 32.6 | 34.8 | 1.07 | 29.1 | 27.5 | 0.95 |
| A hundredth, on one link | 27.2 | 32.7 | 1.20 | 25.3 | 26.3 | 1.04 |
| A thousandth | 9.4 | 12.1 | 1.29 | 7.8 | 7.8 | 1.00 |

The load adds up to 6 ms. It adds up to 11 ms to a stage that comes over a second after the last, whose first message meets [a whole window](../docs/protocol.md#priorities): the hundredth on one link then takes 1.1 to 1.4 times its time alone.
On 8 cores of a busy machine, that stage took 1.21 times at 1 Gbps with no such calm, and the thousandth 1.39 at 100 Mbit/s.

**Simulated,** a rack's link is shared less well beside very short pieces. Each cell is the range over three layouts and three seeds, in percent of the tenant's half. The link is as fast as two hosts of 1 Gbps.

| Pieces of | 40 ms | 10 ms | 4 ms | 1 ms |
|---|---|---|---|---|
| The tenant with one long stage | 83 to 97 | 79 to 90 | 78 to 97 | 54 to 79 |
| The tenant with the pieces | 87 to 105 | 98 to 109 | 80 to 94 | 75 to 86 |
