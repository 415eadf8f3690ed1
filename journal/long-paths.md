# Round trips of 1 and 2 ms

**Kept: demand that counts the credit already on its way, and a round trip that ignores flows within a host.**

## The problem

At 25 Gbps a round trip of 2 ms is eight quanta, so every offer, grant and change of demand acts on old news. Fleet was
level with Sincronia, but only in chunks of 8 MiB, whose window of 64 MiB hides any path. The daemon's is 11 MB there.
We wanted 1.1 times Sincronia with the real window, and hoped for 1.0. All figures here are simulated.

## Running fleet with the real window

| Option | Verdict |
|---|---|
| 8 MiB chunks, with the window cut to the daemon's | The window would hold one chunk. It measures the chunks |
| Rack at 25 Gbps, or a fleet of 400 hosts | 15 to 45 s a run, so good for trying ideas. But stages are narrower and shorter than fleet's |
| Fleet with sizes and times × 0.1 | 7 minutes on 8 cores. It is a harder test than fleet, since the round trip stays as long |
| **All of fleet, one packet for each of the daemon's bursts** | Quanta, windows and queues are the real ones (`8888e25`). Over an hour on 8 cores |

The last seemed out of reach, at over 20 billion events. But a long path gives the simulator's threads long windows, in
which each busy host has dozens of events. Running those host by host, not in order of time, changes no result and finds
the host's state in the cache. On the first 149 stages of the smaller fleet it took 80 and 104 s of CPU, against 173
and 239, on a busy machine. At 100 µs the difference was within the noise.

## What helped

| Step | Commit | Fleet × 0.1 at 2 ms, seed 1 | Grants returned |
|---|---|---|---|
| At first | | 1.47 times Sincronia | |
| A coflow's flows share one round trip of opening demand, and a receiver's own overflow costs 6% of its window, not 30% | `57a7699`, measured at `67c700a` | 1.107 | 27% |
| The sender's round trip ignores flows within the host | `16a332e` | 1.100 | 28% |
| Demand counts the credit on its way | `16a332e` | 1.074 | 22% |

At full scale, seed 41 took 1.064 times Sincronia at 1 ms and 1.077 at 2 ms before the last two steps (`67c700a`).
After them it takes 1.029 at 2 ms, with 18% of grants returned in place of 27%. The run at 1 ms was not repeated.

**A wrong round trip.** The sender takes the least time from an offer to its answer. A flow to itself answers in
microseconds, so one such flow made a long path look short for up to half a second. A scatter of 64 small flows took 34 ms
with one, and 26 without. We found it only because settings that scale with the round trip had no effect at all.

**Demand overshot.** It rose by one for each quantum sent while the sender's hand was empty. But the hand stays empty for
a round trip after enough has been asked for, so demand doubled, credit piled up, flows were parked, and a round trip
later the link was idle. The sender now adds what it asked for in the last round trip, and half a quantum for each
unanswered offer, and subtracts what the link left unused. An idle link still doubles its demand each round trip, and a
full one adds a single quantum. Below a round trip of two quanta the rule is off, so short paths behave as before.

## What did not

These are on the two small stand-ins at 2 ms, where one run varies by about 0.5%.

| Tried | Change in the mean |
|---|---|
| A window of 1.75 round trips, not 1.25 | -0.1%, with twice the drops |
| A window of one round trip | +2.4% |
| Offers from 8 quanta, not 2 | +2.7%: more credit is stranded at busy senders |
| Offers from 1 quantum | +9% |
| No offers while better coflows have lately filled the uplink | +0.3%. We blamed such offers for the returned grants, and their share did not move |
| Flows keep their place until their bytes left halve, so that pairs last longer | +3.7%. Many flows with a little credit each ride out a busy receiver better |
| Counting recent falls in demand as well, or applying the forecast to offers | -0.4 to +1.3% |
| Holding credit for 8 quanta, not 5 | -0.2% |
| No double grant for a flow's last bytes | -0.3 to -0.4%. It costs messages on slow links |

## What is left

Headers and the slack in the grants' pace take 1% of each link, which costs about 1.5% of the mean. Admission, the first
offer and the verdict take about five round trips. The rest is the round trip in which a receiver learns that its sender
is busy. Covering that needs a queue as long as the path, and a standard queue holds 1.3 ms.

[The current figures](../docs/performance/order.md#long-round-trips) are from a seed that was used for none of this.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `OFFER_BELOW` | 2 quanta | Credit is stranded at busy senders | The uplink waits for answers |

## Figures of 0.3.0

scripts/figures.py paths --workloads hall --dir reports

Large workloads are usually simulated in chunks of 1 or 8 MiB, and a window of those hides any path. Here each packet is one of the daemon's
own bursts of 250 kB, so the quantum, the window and the queues are the real ones. A packet that meets a full queue is lost whole.
Hall has 320 hosts at 25 Gbps. Its stages are much shorter than fleet's, which makes it the harder test.

| Round trip | Mean, ms | Ideal Sincronia | Ratio | Control |
|---|---|---|---|---|
| 0.1 ms | 182 | 175 | 1.04 (1.03 to 1.05) | 0.03% |
| 1 ms | 187 | 175 | 1.06 (1.05 to 1.07) | 0.03% |
| 2 ms | 192 | 175 | 1.09 (1.08 to 1.10) | 0.03% |
