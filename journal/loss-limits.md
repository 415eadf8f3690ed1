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
