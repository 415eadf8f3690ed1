# A pair's flows go one after another

**Kept: within a coflow, the pair of hosts with most bytes left goes first, and its flows go in the order that they were added.**

## The problem

Each link served the flow with most bytes left. That ends a stage soonest, but it also makes all flows end together. Of 500 flows of 2 MB,
none was saved when 81% of the bytes had come. A reader that waited from the start had its gigabyte at 1.8 times the verdict's time.

## Options

| Rule | Result |
|---|---|
| All of a coflow's flows in order (a throw-away probe) | The reader had its bytes after 969 ms for 1,576. Ragged shuffles ended 2 to 17% later, since the busiest hosts no longer went first |
| That, only for a coflow with one receiver | Not built. Five senders at 25 Gbps into one at 100 would leave the fifth to run alone, for 1.6 times as long |
| Choose the peer by its largest flow, and serve its earliest | Not built. A pair would keep its place until its end, and one sender at a time costs a mesh a fifth ([fast-links.md](fast-links.md)) |
| The offer says what the pair has left | Not built. The sender does not know that until all of the sources are open |
| **Each queue adds up what a pair's waiting flows have left** | Below |

What ends a stage soonest is to even out the hosts, and the order of one pair's flows cannot change that. With one flow for each pair, the rule is the old one.

A queue counts only the flows that wait in it. A receiver that is the bottleneck has been offered up to 256 of each sender's, so there the sums are good.
A busy sender whose flows are all on offer falls back on each flow's own bytes, as before.

Coflows with no declared sizes, and batches after the first that go to one host, keep their rules.

## What it gains

A reader that waited for those 500 flows, at 10 Gbps to a virtual disk on Zen 3, had them after 965 to 1,049 ms in four runs. That is 7 to 15 ms after the verdict.
The build also had quicker reads and the new threads, and the old order was not run beside it. The link alone needs 800 ms, so reading may delay the verdict.

## What it costs

These are simulated means in ms, on seeds 1 and 2, with this change alone.

| Workload | Before | After |
|---|---|---|
| `fast` | 40.7, 40.2 | 40.6, 40.3 |
| `fast`, ragged | 42.3, 53.4 | 42.4, 53.1 |
| `pod`, ragged | 225.6, 110.9 | 225.1, 111.1 |
| The same, with up to 1,000 flows a stage | 90.4, 126.2 | 89.1, 126.5 |
| `rack`, ragged | 602, 710 | 604, 710 |
| `volleys` | 12.29, 11.72 | 12.40, 11.78 |
| `hundred` | 10.70, 12.48 | 10.73, 12.55 |
| `blocks`, before small flows were bundled | 27.5, 35.4 | **27.9, 36.7** |

We did not trace the loss in `blocks`.
