# One slow path

**Kept: a limit for each sender that loses bytes, and one for the downlink when most do.** `0813224`; the single limit
is in its parent.

A receiver had one loss limit for all of its senders. Between four virtual machines capped at 1 Gbps, some pairs had a path
of only 0.42 Gbps. All-to-all then ran at 0.52 Gbps a host, and Spark's sorts were 12 to 24% slower than over TCP, which
sums its paths. A sender whose uplink is crowded by other traffic does the same to every receiver that it serves.

| Option | Fault |
|---|---|
| Limits for senders only | Many senders with a grant each are never limited, whatever they lose together |
| Cut the downlink's limit by the sender's share | Nothing brings it back while the slow path goes on losing |
| Cut it when two senders lose | One slow rack has 40 |
| **Cut it when senders that lose bring most of the data, or a new one joins them** | |

A path's limit starts from all the credit that was out, not the sender's own part. Otherwise a sender that had one quantum
when the downlink overflowed would crawl when its turn came.

Flows whose path is full stay in the queue and are passed over. Setting them aside would have hidden them from the watch
that gives starved coflows their turns.

In the in-memory test, a better-ranked flow on a path of a quarter of the link and another flow, which together fill one
second, end after 1.01 and 1.09 s. With a queue of half a burst before the slow path they take 1.5 and 1.3 s, since no limit
goes below four bursts. On simulated racks oversubscribed 2:1 and 4:1 the mean rose by 1 and 3%, together with the milder
cut of `57a7699`; we did not separate the two.

## A path far slower than the link

Between pairs of virtual machines, with `link.gbps` left at 25 and a tunnel of 0.7 to 2 Gbps, one flow got as little as 74% of
cubic's rate. Three guesses came before the counters were read, and each cost a run.

| Guess | Test | Finding |
|---|---|---|
| Real-time threads displace the tunnel's process | Take the priority from each kind of thread in turn | No clear effect on three pairs. Three runs without it had looked 15% better |
| Stripes are held to the slowest of unequal paths | Plain UDP from 1 and from 16 ports | One pair gives TCP 0.65 or 1.05 Gbps by its port, and any UDP 0.70. Nothing to mend there |
| The least limit, 1.5 MB at 25 Gbps, is more than the queue holds | `links --set link.gbps=25` on 1 Gbps | True there, but on the tunnels it was the smaller cause |

The counters showed a fifth to a third of all bytes sent being dropped. Two lanes reorder their bursts on a slow path, and any
one late byte undid the last cut, though the rest of its bytes were really lost.

| | Before | A lower least (`84d64e3`) | And undoing only when all has come (`b892f7d`) |
|---|---|---|---|
| 1 Gbps with a queue of 256 KiB: share of the path, and drops | 75 to 84%; 5,300 to 11,500 | 94 to 98%; 450 to 1,050 | |
| Tunnels: share of the bytes sent that were dropped | 19 to 38% | 10 to 25% | 5 to 9% |
| The fastest pair, over cubic, at MTU 9000 and 1500 | 0.89, 0.74 | 0.98, 0.78 | 1.05, 0.92 |

The lower least needs both a long round trip and loss in successive round trips. With either alone, random loss or a TCP
neighbour would also bring the limit down, and the least exists for those.

## An oversubscribed core on slow links

With 100 Mbit/s hosts in racks of 12, oversubscribed 4:1, a third of the bytes were sent again, where 0.1.0 had 7%. We blamed
the least limit, since twelve receivers at four quanta hold three times the core's queue. It was mostly the growth: 48 kB is
a quarter of the window there. Simulated, on rack seed 1; the last column is one flow's time at 10% loss over its time without, at MTU 9000 and 1500.

| Least, quanta | Growth, kB | Mean, s | Sent again | At 10% loss |
|---|---|---|---|---|
| 4 | 48 | 3.45 | 36% | 1.3, 1.3 |
| **4** | **9** | 3.38 | 16% | 1.3, 1.3 |
| 3 | 9 | 3.40 | 14% | 1.4, 1.4 |
| 2 | 9 | 3.55 | 13% | 2.4, 2.9 |
| 1 | 9 | 3.45 | 12% | 9.0, 18 |
| 3 | 4 | 3.46 | 9% | 1.4, 1.4 |

A growth of 4 kB cost the rack 3.5% at 1% random loss, and 9 kB under 1%. On seeds 91 to 94, the kept row took the bytes sent again from 35 to 17%,
and the mean from 2.68 to 2.69 s; 0.1.0 gives 7% and 2.87 s. It applies only where a quantum is under 32 KiB. We did not measure
what it does to such a link's share beside TCP.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `KEPT`, `KEPT_OF_DELIVERED` | 70%, 94% | Other traffic gets less | The link idles after a loss |
| `GRANTS` | 4 | Small queues overflow | Too few losses have later data to reveal them |
