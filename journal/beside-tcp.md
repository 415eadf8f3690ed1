# Beside TCP in the core

**Kept: where a queue stands on the way through the core, a path's loss limit follows CUBIC's law, down to four small grants.**

## The problem

One flow beside one greedy cubic flow across the core took up to 71% of the link, where a second cubic flow takes half. A limit regrew by 48 kB in a round trip, ten
times as fast as cubic's, and never fell under 250 kB, which is a whole short queue. On a host's own link that is meant, since it stands for all of the host's flows. In the core a rack's hosts add up.

The high least is there for random loss. But random loss comes with no queue, so the gentler law applies only while data is later than the round trip.

## Options

Real runs of `tagflow links beside-core`, on four cores. Cells are the greedy flow's share in percent: the median and range of five runs, or both of two. The last column is
the simulated mean of a small `hall` on four seeds, which varies by about 2%.

| In a queue in the core | Queue of 1 ms | 5 ms | 20 ms | Small hall, ms |
|---|---|---|---|---|
| Cubic in Tagflow's place | 47, 47 | 44, 55 | 54, 67 | |
| The law of a host's own link | 49, 59 | 28, 41 | 48, 52 | 59.1 |
| Cubic's growth, half of the least, and a loss halves the limit | 49 (30-53) | 61 (58-65) | 58 (47-68) | 61.5 |
| The same with cubic's cut | 41 (39-44) | 58 (53-63) | 57 (49-60) | 60.4 |
| Cubic's growth and cut, no least, and no cap | 45 (38-49) | 42 (34-50) | 53 (51-55) | 58.7 |
| **The same with the cap** | 48 (45-51) | 58 (46-59) | 58 (49-59) | The cap never binds there |

The cap is `PART_OF_QUEUE`. Behind a deep queue the probe takes the other traffic's part of it for the path, so no queue is seen until this host's part is on top. The round trip is then
a measure of what the others hold, and a path holds at most 0.8 of that.

We had expected to divide the least among the rack's busy hosts. With no least, that count is not needed.

## What else it changes

Simulated means in ms, with the share of the bytes that were lost. Both have [the allowance for shallow queues](shallow-racks.md), but for the first row.

| | 12 hosts at 1 Gbps in racks of four, four seeds | 24 at 25 Gbps in racks of eight, eight seeds |
|---|---|---|
| Before | 113, 3.7% | 21.9, 1.0% |
| The allowance alone | 117, 10.7% | |
| **With this law** | 107, 2.3% | 22.2 to 22.6, 1.1% |
| Cubic's growth only once the queue has stood for 20 ms | 123, 5.7% | 21.6, 1.1% |

So small racks at 25 Gbps lose 1 to 3%, and the seed that a test pins lost 7%. We took that for the other two gains.

## What is left

With the shortest queue, five later runs on a quieter machine left the greedy flow 39%. We suspect that this queue often dips under `LATE`, when the limit regrows at the fast rate, and did not test that.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `PART_OF_QUEUE` | 0.8 | TCP gets less of a deep queue in the core | Tagflow does |
