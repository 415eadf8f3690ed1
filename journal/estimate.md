# Forecasting from Spark's event logs

## The problem

A team could not learn whether Tagflow would help it without installing it. A script turned logs into a workload for
`tagflow ideal`, but it read only plain logs, fixed every arrival, ignored the tasks' work, and used Sincronia's order.

All timings here are from two cores of a crowded machine.

## Which model

| Option | 20 stages on 50 hosts at 10 Gbps | Can a stage wait for another? |
|---|---|---|
| `tagflow sim`, the real protocol | Stopped unfinished after 40 s, and 135 CPU-seconds | No |
| **The fluid model, with Tagflow's rank added** | 0.03 s (fair and Sincronia) | Now, through a `Feed` |

A day's logs have thousands of such stages, so only the second can serve. Fixed arrivals would also build an endless backlog whenever the given links are slower than the logs' own.

A stage takes `max(work, transfer + work / waves)`. That came from one round's tasks: a small sort alone took 1.26 s, with 0.8 s of
transfer and 0.45 s of work. No constant was fitted. The plugin's costs are from `journal/figures/spark.md`. The load `slower` was run after the formula was chosen.

## Wide clusters

A stage on 1,000 hosts has a million pairs. Above 256 pairs, the senders' bytes are laid beside the receivers' in two shuffled
orders, which loads each link just as much with about four flows a host. On 320 synthetic stages, each on 40 of 60 hosts:

| Flows | CPU | Mean, fair | Mean, Tagflow | Gain of stages under 1 GB |
|---|---|---|---|---|
| Every pair | 6.4 s | 6.00 s | 5.53 s | 1.60 |
| **Paired off** | 1.3 s | 5.91 s | 5.29 s | 1.32 |

The same on 1,000 hosts takes 22 s. Merging hosts into 16 groups was not built: it would hide two small applications that share their hosts.
Reading 2.6 GB of plain logs took 4 CPU-seconds and 34 MB.

## The check

`docs/estimate.md` has the errors for stages. These are whole jobs, in seconds, as means of three rounds:

| Load | Sort | Stock | Forecast | Tagflow | Forecast |
|---|---|---|---|---|---|
| `congested` | 12 MB | 5.8 | 5.0 | 4.9 | 4.2 |
| | 50 MB | 13.3 | 12.0 | 11.6 | 10.5 |
| | 160 MB | 32.3 | 27.1 | 41.6 | 30.0 |
| `slower` | 4 MB | 7.0 | 6.1 | 5.7 | 5.6 |
| | 16 MB | 14.9 | 13.2 | 14.2 | 11.9 |
| | 48 MB | 33.1 | 28.3 | 43.7 | 29.0 |
| `idle` | 100 MB | 2.8 | 2.7 | 2.8 | 2.9 |

The verdict was "would help" in five congested rounds of six and "little to gain" in one, and "nothing to gain" in all three idle ones.
The links' counters show that the plugin moved about half as much again as its readers needed. On three hosts a third of each kept map is its own host's, and goes to a second.
That probably explains the largest job's error, and would shrink with more hosts. We did not prove it.

## Wrong guesses

- Overdue stages were first credited with an equal share of each link's *rate*. A stage alone on its idle uplink then fell overdue twice too soon. The protocol counts what a link *carries*.
- The plugin's cost for each byte was first added after the transfer, though most of it is paid during it. A congested wide workload then showed a loss of 13%.

## Codecs

Spark's lz4, lzf and snappy are Java libraries' own framings, so those are parsed here, and crates decode the blocks. The `lzf` crate is
marked deprecated, but has no dependencies, and the other that we found is at 0.1.0. Only lz4 has a checksum, so a damaged digit elsewhere can pass unseen.
Logs written by Spark 3.5.10 and 4.3.0 were read in every codec, finished and not, and 3.4.4's plain, lz4, zstd and rolled.
