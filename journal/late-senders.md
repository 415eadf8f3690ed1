# Late senders of a wide stage

**Kept: a sender lags as soon as its credit is passed, and need not answer first.** All figures are simulated, but the first.

## The problem

[At full size](where-the-time-goes.md) a stage of 4,050 senders took 6.6 times its limit, on links that were a tenth used. Each receiver's link stood
idle for some tenths of a second, and then ran at its full rate. 5% of the grants lapsed.

## Finding a model that shows it

| Guess | Result |
|---|---|
| The round trip of 2 ms | No: 1,000 by 40 takes 1.2 times its ideal |
| Every host is frozen for 15% of its time, in slices of 2 to 20 ms, or for 10% in slices of up to 200 or 600 | No. A stage takes its time alone and one or two freezes, and the fix below changed that by under 4% either way. A frozen host offers nothing, so it gets no credit. The commit "Let the simulator steal hosts' time" has this model, and the next removes it |
| A tenth of the senders answer 30 or 200 ms late | In part. The timeout stays short, so their credit soon lapses: 1.2 to 2.4 times the ideal |
| **Many senders are late, each by its own time** from 1 ms up (`--late-host-every`) | Yes: 10 to 17 times the ideal |

With delays of every size, the smoothed timeout grows until nothing lapses. The window holds about 26 flows of 10 kB, so a receiver
gets 26 flows for each mean delay. [Lagging senders](bugs/two-slow-senders-starve-healthy-stage.md) have a window of their own, but a sender was found
to lag only by its answer. In a wide stage that answer is its last.

## The change

Once data has come for a grant that was made a least timeout later, the earlier grant stands in no queue of this host's. That was already
the test for a late answer. It now runs before the answer, over the list that orders credit by time, so each grant is looked at once.

Two stages of 4,000 senders to one receiver, in ms. Flows have 10 kB at 0.4 Gbps with a round trip of 2 ms, and 200 kB at 25.

| Late senders | 0.4 Gbps, ideal 800: before | After | 25 Gbps, ideal 256: before | After |
|---|---|---|---|---|
| One in 7, up to 100 ms | 1,299, 1,305 | 1,286, 1,298 | 380, 377 | 339, 339 |
| One in 7, up to 500 ms | 2,602, 3,529 | 1,592, 1,835 | 1,654, 1,819 | 1,493, 1,566 |
| Half, up to 300 ms | 7,718, 11,972 | 1,688, 1,874 | 3,886, 4,324 | 1,305, 1,164 |

The latest sender's offer and data add twice its delay to any design. At 0.4 Gbps such a stage takes 1,225 ms with delays of only 5 ms, probably for the budget on control bytes.

**Cost.** Rack on seeds 301 and 302, cut to 150 stages, is unchanged without racks. In racks of 12 its mean went from 1,672 to 1,714 ms and from 997 to 844, and with stale views from 1,658 to 1,579 and from 841 to 844. Control bytes
moved by 0.01% of a link at most.

**Not done then.** A sender's offers to late receivers were set apart only by their answers, until [a later change](noisy-hosts.md). On real machines [the wide stage gained only 11%](where-the-time-goes.md#the-second-run), with other changes and less noise, so this was not its main cause.
