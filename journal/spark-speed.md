# Spark: why a large stage was slower than stock shuffle

All runs are real: four workers in network namespaces with `tc` caps, on quiet 8-core machines. The
job is a sort of 800 MB, alone, and the figure is its shuffle stage's median time. Current figures are
in [figures/spark.md](figures/spark.md).

The plugin was expected to lose on *small* stages, to round trips and syncs. It does, by 10 to 20 ms,
which hardly shows in a query. The surprise was the large stage: at 1 Gbps it took 4.8 s against
2.5 s for stock shuffle, on an idle network.

## First guess: flows are too large (wrong)

A task can read a flow only once all of it is saved, while stock shuffle hands over block by block. So
`7458926` cut each read into 16 flows.

| Link | Stock | One flow from each executor | Cut into 16 |
|---|---|---|---|
| 0.3 Gbps | 5.80 | 7.14 | 6.42 |
| 1 Gbps | 2.47 | 4.78 | 4.54 |
| 10 Gbps | 1.34 | 1.40 | 1.56 |

That explained little, and the gain at 0.3 Gbps vanished in the next run (6.13 whole, 6.19 cut).

## Busy cores starve the daemon

The same daemons with no Spark filled 92% of a 1 Gbps link. Spark differs in keeping every core busy,
so the next run was an all-to-all beside 12 spinning processes.

| Share of the link used | 0.2 Gbps | 1 Gbps | 10 Gbps |
|---|---|---|---|
| Idle cores | 0.97 | 0.92 | 0.70 |
| Busy cores | 0.78 | 0.33 | 0.13 |
| Busy, nice -10 | 0.80 | 0.35 | 0.15 |
| Busy, a 100 µs time slice | 0.95 | 0.42 | 0.18 |
| Busy, real-time priority | 0.96 | 0.88 | 0.70 |

The credit window is about a millisecond of the link, and a woken thread waits longer than that for a
task's time slice to end. TCP does not suffer, because the kernel runs it ahead of every process. No
benchmark of the daemon alone could have shown this. It led to `link.realtime`.

It was not the whole cause. With the priority set from outside, one run at 1 Gbps still took 4.8 s,
which was never explained. With the daemon's own setting, on a later build, the stage took 3.0 to
3.2 s against 2.5 s.

## Tasks in lockstep

Sampling one receiver's link every 100 ms, in tenths of its rate, showed the rest:

    most bytes left first   1999999999999999000008999999999999995
    batch by batch          3999999999999999899999999999997

Within a coflow, the transport served the flow with most bytes left. That is right for a stage whose
only deadline is its last byte, but it makes all flows end together. So both of an executor's tasks
got their input at the same moment, and the link stood idle while both computed. It is also why
cutting had done nothing: the 16 pieces ended together too.

Now a coflow's batches go in the order of their numbers (`4259178`), and the plugin numbers each
executor's reads in time order. One task computes while the next one's input moves. At 0.5 Gbps:

| Order within the coflow | Runs | Stock | One flow from each executor | Cut into 16 |
|---|---|---|---|---|
| Most bytes left | 5 | 3.56 | 4.43 | 4.44 |
| By batch number | 10 | 3.80 | **3.57** | 3.61 |
| By wave: every executor's n-th batch shares one place | 15 | 3.89 | 3.62 | 3.56 |

A strict order was expected to leave the last receiver without a free sender, which waves would avoid.
No such cost showed on four hosts, so the simpler rule stayed. It is untested on many hosts. Cutting
still gained nothing, and each listed flow costs the daemons memory, so `86d4bc5` removed it.

## What was left in 0.1.0

Under congestion the mean stage time is 1.17 times better than stock shuffle's, where the aim was 2.
The mix of jobs was fixed before the first run, and was not changed to suit. Seven sort stages are 70%
of the mean, and ordering them trades one's wait for another's. A mix with many more middle-sized
stages for each sort would show more, as the queries' larger stages gained 1.7 times.

On an idle 10 Gbps network, the benchmark's sort stage is 25 to 50% slower than stock. The shared disk
was the suspect, but it could not be shown. With the same sort repeated back to back, the gap was gone
after a warm-up both on the disk (2.20 s against 2.12 s) and on tmpfs (1.94 s against 2.05 s). The
benchmark runs the sort only once in a round, among the queries. The cause is open, and the worse
figure is the one published.

## Bringing the idle sort level

On the new transport the sort was still slower than stock shuffle: by 12 to 24% on separate machines, as
remembered from runs whose output was lost. The transport's limit for each lossy sender (`0813224`) and
three changes to the plugin came before the next measurement, so their shares are not known:

- The coflow opens while the stage's first task loads, and a task adds its batches without waiting.
- A large read is cut into up to four batches, of three senders each. Cutting had gained nothing
  above, because the pieces were one batch and ended together. With one sender to a batch, a slow
  path left the link idle.
- SQL rows are decoded without the locks of Spark's decoder. That saves the tasks about 8% of their
  CPU, which pays for part of the daemons'. It has nothing to do with the network, and stock shuffle
  could do the same.

Separate machines were then level. One machine, where five daemons share the tasks' 8 cores and one disk,
was not.

**More sorts did not settle the figure.** Three runs of 50 sorts gave 0.92 (0.89 to 0.96), 1.02 (0.99 to
1.06) and 0.96 (0.93 to 1.00). The map stage is the same code on both sides, and yet it stayed 8% faster
for one set of JVMs throughout a run, in either direction. So `bench sort` now starts new JVMs for each round.

**The rest was reading back.** A task reads each flow as soon as it is saved, and `O_DIRECT` made that a
second trip to the disk. The store now keeps the frames that it has just written (`16e687a`).

| Reads come from | Rounds | Whole sort | Its stage | Fetch wait of all tasks |
|---|---|---|---|---|
| The disk | 21 | 0.96 (0.94 to 0.99) | 0.93 (0.91 to 0.96) | 1.71 s |
| Kept frames, in the trial | 21 | 0.99 (0.96 to 1.01) | 0.98 (0.95 to 1.01) | 1.08 s |
| Kept frames, in new runs | 30 | 1.00 (0.98 to 1.02) | 0.99 (0.96 to 1.01) | 1.26 s |

It costs at most 64 MiB, and only on a host that is being read. In the widest stage a daemon's peak rose
from 35 to 90 MiB, because even a frame of a few bytes holds a whole buffer. When all 32 places are taken,
new frames are left out: readers take the oldest first, so one that lags would never find a frame if old
ones made way. Writing through the page cache was not tried.

An earlier run of small blocks, before this change and on a machine that ran stock shuffle 2.6 times as fast, gave
2.69 for the stage, 1.76 for the job and 2.03 for CPU. The later and lower figures are the ones published.

## Why congested queries do not gain twice

The gain is bounded by what the sorts cost the queries under stock shuffle. At 200 Mbit/s a query takes 3.87 s
among them and 1.93 s alone, so even a perfect order gives 2.0. At 1 Gbps it takes 1.75 and 1.52 s, and the
bound is 1.15: the sorts are short of CPU before they fill the links. With 16 workers it is 1.23. So the
mix was also run with more data. At 1 Gbps one size was tried, which gave 1.49 on seed 1 (two rounds) and
1.37 on seed 2, where the bound was 1.52. The unchanged mix gave 1.17 on those machines, on seed 1.

At 200 Mbit/s Tagflow's queries stay 0.8 s above their time alone. Broadcasts, task launches and results
still use TCP, beside a transport that keeps the link full. On separate machines, keeping a tenth of each link
from the daemons took the queries from 3.08 to 2.69 s (2.30 alone), and the sorts from 13.8 to 14.6 s. It is
advice and not a default, since it wastes that tenth where there is no other traffic. Spark's plugin interfaces
have no place to carry broadcasts.

## Version 0.3.0 against 0.2.0

Each release ran with its own plugin. Cells are stock shuffle's time over Tagflow's, from one run of three or four rounds. A column is one machine, or one set of five.

| | Congested, first build | Congested, later | Idle, machine A | B | B, later | C |
|---|---|---|---|---|---|---|
| Queries, 0.2.0 | 1.54 | | 1.00 | 0.98 | | |
| Queries, 0.3.0 | 1.51 | 1.63 | 1.01 | 0.95 | 0.95 | 0.95 |
| Largest sort, 0.2.0 | 0.70 | | 0.98 | 1.02 | | |
| Largest sort, 0.3.0 | 0.64 | 0.74 | 0.92 | 0.91 | 0.91 | 0.97 |

Congested links are level or better. On an idle network with full cores, queries are about 2% worse and the sort 7%, and we did not find why. The daemons take about 1.3% of a core each
there. We suspected the plugin's new hash of each block, but it runs at 3 GB/s, which is 40 ms of a sort's stage and not the 200 or more that were lost. The old plugin on the new daemons gave 0.95 for queries and 0.98 for the sort, on machine B.

### The hash, after all

A profile put Guava's Murmur3 at 2 to 6% of a sort's task CPU, so the estimate above was too low. The plugin needs the hash only if it must go on from stock shuffle inside a block.

| Option | Why not, or why |
|---|---|
| XXH64, from the LZ4 library that Spark ships | Built, and dropped unmeasured: versions must be told apart by 128 bits |
| The daemon's digest | It covers a whole flow, so the task would fetch all of that again, rebuild its index entries, and need XXH3 in Java |
| Fail the task inside a block | A daemon's death would then count against the job |
| **Keep the bytes, and hash them on a failure** | One copy. Past 2 MiB of a block it hashes as before |

The limit of 2 MiB was not tuned. The benchmark's blocks have about 450 kB, and a read's buffer stays under 4 MiB, where stock shuffle has 48 in flight.

Each release then ran with its own plugin, in turns, on cores of their own in a busy machine. Cells are Tagflow's mean seconds, and stock shuffle's over that. There is one run of each, and
the idle runs of 0.3.0 had the daemon of `84afe14`, the congested one that of `1cb04cc`. The share of `4870f2f`, which stopped huge pages being faulted again for each stage, is not known.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Congested: queries | 3.18 (1.25) | 3.26 (1.27) |
| Their stages under 10 MB | 0.203 (1.37) | 0.230 (1.11) |
| All sorts | 14.9 (1.07) | 14.8 (1.04) |
| Idle: queries | 1.87 (1.00) | 1.71 (1.04) |
| The one sort among them | 4.75 (0.87) | 4.64 (0.87) |
| Twelve sorts apart | 4.44 (0.99) | 4.49 (0.97) |
| Their stage | 1.99 (1.01) | 2.06 (0.92) |
| Its tasks' CPU, and their wait for bytes | 7.19, 1.69 | 7.09, 1.50 |

The two are level, as far as so few rounds can tell. One stage of 3.0 s makes the difference in the sorts' stage, and stock shuffle itself moved by 6% between those runs.

### Other layouts, under 0.2.0

*Used* is the links' mean load under stock shuffle, and *full* the share of the time in which one was over 90%. *Alone* is a query's time with no sorts.

The mix as it is:

| Links | Layout | Rounds | Used, full | Alone | Whole queries | Ratio | All stages | All sorts | Largest sort |
|---|---|---|---|---|---|---|---|---|---|
| 200 Mbit/s | One machine | 5 | 71%, 82% | 1.93 | 3.87 / 2.70 | **1.43** (1.37 to 1.49) | 1.27 | 1.09 | 0.79 |
| 200 Mbit/s | Separate | 3 | 56%, 70% | 2.32 | 5.13 / 3.08 | **1.66** (1.64 to 1.69) | 1.31 | 1.13 | 0.76 |
| 200 Mbit/s | Separate, 16 workers | 4 | 24%, 32% | 3.38 | 4.17 / 3.50 | **1.19** (1.11 to 1.25) | 1.81 | 2.07 | 1.29 |
| 1 Gbps | One machine | 6 | 30%, 32% | 1.52 | 1.75 / 1.69 | **1.04** (1.01 to 1.07) | 1.26 | 1.15 | 1.12 |

The mix does not congest faster or more links. These runs have **more data**, so that it does:

| Links | Layout | Rounds | Used, full | Alone | Whole queries | Ratio | All stages | All sorts | Largest sort |
|---|---|---|---|---|---|---|---|---|---|
| 200 Mbit/s, sorts × 4 | Separate, 16 workers | 3 | 30%, 41% | 3.02 | 6.56 / 4.03 | **1.63** (1.34 to 1.85) | 1.96 | 1.98 | 0.85 |
| 1 Gbps, sorts × 5, TPC-H scale 3 | Separate | 5 | 61%, 75% | 2.61 | 3.97 / 2.89 | **1.37** (1.32 to 1.44) | 1.15 | 0.99 | 0.82 |

With 16 workers and more data, stock shuffle left the links idle for long spells: its rounds took 107 to 159 s, where
Tagflow's took 49 to 55 s and used 66% of the links. That may come from how the tunnels apply their
caps, so do not count on that gain for the sorts.

#### Leave room for Spark's own traffic

Broadcasts and Spark's calls still go by TCP, and wait where Tagflow fills a link. Setting the daemons' `link.gbps`
to 90% of the link (`--share 0.9`) speeds up the queries and slows down the sorts:

| Links | Layout | Rounds | Whole queries | Ratio | All sorts | Largest sort |
|---|---|---|---|---|---|---|
| 200 Mbit/s | Separate | 3 | 4.93 / 2.69 | **1.84** (1.80 to 1.91) | 1.08 | 0.70 |

## Four workers, before maps were kept

    clients/spark/bench congested --seed 2 --rounds 3 --machines ... --machine N --mtu 60000
    clients/spark/bench congested --seed 2 --rounds 1
    clients/spark/bench idle --rounds 1
    clients/spark/bench sort --rounds 2
    clients/spark/bench small --rounds 4

There are four workers, and one host for the drivers. They are laid out in one of two ways:

- **One machine**, which needs root. Each host is a network namespace. Its link has the same `tc` cap each way for
  both systems, an MTU of 9000, and a drop-tail queue of 1.3 ms or 256 KiB, whichever is more. All hosts share the cores
  and one virtual disk. `net.core.rmem_max` and `wmem_max` are 16 MiB.
- **Separate machines**, with `--machines` and `--mtu 60000`. Their traffic goes through tunnels, which apply the caps,
  use the machines' cores, and carry only 1 to 2 Gbps.

The machines' speed varied by over a factor of two between runs, so compare times only within one.

Each application has one executor of two cores on each worker. After a warm-up, the two systems take turns. A run fails
if their results differ, or if one remote byte did not go by Tagflow. A query's result is all its rows. A sort's rows do not
compress, and its result is their count and a sum of their hashes.

A *stage* here is one that reads from another host. Its time includes the tasks' computing. Times are means in seconds.
Ratios are stock over Tagflow, so above 1 Tagflow is faster. Brackets hold a 95% bootstrap interval
over the rounds, which is too narrow where those are few.

### Congested links

Five applications start together. Two share the 22 TPC-H queries at scale 1, and three sort: 1,200 MB once, 600 MB
twice, and 300 MB four times. A round of this *mix* moves 2.8 GB between hosts, 87% of it for the sorts.

Five separate machines of 8 cores have links of 200 Mbit/s. With no sorts, a query takes 2.62 s on stock shuffle, which shows how much there is to gain.

| | Stock | Tagflow | Ratio |
|---|---|---|---|
| **Whole queries** | 5.25 | 3.22 | **1.63** (1.59 to 1.66) |
| Stages under 10 MB | 0.602 | 0.261 | 2.30 (2.22 to 2.45) |
| All stages | 2.28 | 1.73 | 1.32 (1.26 to 1.41) |
| All sorts | 16.0 | 14.1 | 1.14 (1.12 to 1.18) |
| The largest sort | 30.3 | 40.8 | 0.74 (0.70 to 0.80) |

On one machine of 18 cores, with the same links, the sorts cost the queries less. A query takes 2.19 s with no sorts.

| One round | Stock | Tagflow | Ratio |
|---|---|---|---|
| **Whole queries** | 4.14 | 3.26 | **1.27** |
| Stages under 10 MB | 0.257 | 0.230 | 1.11 |
| All stages | 1.98 | 1.58 | 1.25 |
| All sorts | 15.4 | 14.8 | 1.04 |
| The largest sort | 33.5 | 41.1 | 0.82 |

Both tables predate 0.4.0. On one machine of 32 cores, in three rounds, its queries finish 1.39 to 1.43 times sooner than on stock shuffle, where 0.3.0's gain 1.44 to 1.59. They take 4% longer than 0.3.0's, and their stages under 10 MB 16%.
The journal has [each run](cost-of-the-fixes.md#spark).

The mix does not congest faster or more links, and there is then little to gain. `--link-gbps 1 --scale 3 --sort-scale 5` has enough data for 1 Gbps.

### Idle network

One job at a time, on one machine of 8 cores with links of 10 Gbps. Spark keeps those cores full.

| One round | Stock | Tagflow | Ratio |
|---|---|---|---|
| **Whole queries** | 1.78 | 1.71 | **1.04** |
| The worst query, Q10 | 1.99 | 2.35 | 0.84 |
| Stages under 10 MB | 0.074 | 0.076 | 0.97 |
| Larger stages of queries | 0.753 | 0.689 | 1.09 |
| The sort of 1,200 MB, once | 4.03 | 4.64 | 0.87 |

One set of JVMs can stay several percent faster than another, so read the queries as level. `sort` times the large sort apart: each round starts new JVMs, and sorts six
times on each system.

| Two rounds | Stock | Tagflow | Ratio |
|---|---|---|---|
| **The whole sort** | 4.33 | 4.49 | **0.97** (0.95 to 0.98) |
| Its stage | 1.89 | 2.06 | 0.92 (0.89 to 0.95) |

### Small blocks and wide stages

One job shuffles 20 million rows from 1,000 maps to 2,000 tasks, 313 MB of them between hosts. It has four executors of
one core, on one machine of 8 cores with links of 10 Gbps.

| | Stock | Tagflow | Ratio |
|---|---|---|---|
| **The reading stage** | 23.9 | 11.7 | **2.05** (1.80 to 2.36) |
| The whole job | 36.1 | 23.0 | 1.57 (1.47 to 1.68) |
| CPU-seconds of Spark's processes and the daemons | 227 | 129 | 1.76 (1.57 to 1.95) |
| Control traffic from the drivers' host | | 7.1 MB | |

`clients/spark/check widest` runs 10,000 maps by 10,000 tasks on three executors, with 10 million rows. Every remote byte
goes by Tagflow, and no daemon's memory peaks above 90 MiB.

### A lost host

`clients/spark/check host_is_lost host_is_lost_before_packing` freezes every process of one worker. With `spark.tagflow.lostAfter=8s`, the job that needs its outputs takes 10 to 17 s, with the
rerun of its maps. By default the plugin leaves a host whose maps are not kept to Spark, which waits a minute.
