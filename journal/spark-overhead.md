# What the plugin costs a job that loses nothing

## The problem

Two ETL queries took 17% longer than on stock shuffle, where the target is 5%, and a large sort 18 to 28%, where it is 5% too. The guess was the new wait for kept maps. It was wrong: a stage's first task waited about 8 ms for that.

`study revenue deduplicated` now runs those queries. **All times here are from six cores of a crowded machine**, with three workers of one core, links of 10 Gbps, disks in memory, and a daemon built without link-time optimisation.
They are medians of four runs in turn. Only `revenue` and the sort were timed after the changes, and the skewed join was not profiled.

## The profile

Each thread's CPU time and its time in the run queue came from the kernel's `schedstat`. A patch that was not kept timed each step of a read.

| `revenue`, in seconds | Stock | `keep=never` | Default, before |
|---|---|---|---|
| The job | 4.57 | 4.81 | 5.29 |
| Tasks' CPU | 9.78 | 9.90 | 10.04 |
| Their waits for bytes | 0.01 | 0.56 | 0.64 |
| Their waits for a core | 0.57 | 1.16 | 2.02 |
| The daemons' CPU | 0.15 | 1.76 | 3.45 |
| GB that the daemons moved | 0 | 0.19 | 0.36 |

There were three causes.

1. **Scans were kept that take no time to run again.** Only 0.05 GB had to be kept. The ration of 8 MiB for each second of any task had no ceiling, so a slow job's tasks paid for every later scan. Two thirds of those copies were on a host that did not read them.
2. **A read was asked for only after the task's local blocks.** The flows were saved by then, but their first read waits for the keepers to record their digests, and for the disk: 3 to 4 ms for each read, and 7.6 ms of a join's task.
3. **The daemons' CPU time takes the tasks' cores.** A task waited about 0.4 s for a core for each second of it.

## The changes

| Change | What it gained |
|---|---|
| A repeatable map is kept only if its own time pays for it, at the same rate. The ration is gone | The daemons moved 0.22 GB for 0.35, in 2.42 CPU-seconds for 3.38 |
| A read is asked for with its batches, and a deposit's as soon as the read is made | A task's wait for first bytes fell from 11.2 to 1.0 ms, and in the sort from 6.8 to 0.7. There 2 ms came back as a wait for the second flow |
| Deposits are ordered when a stage ends, and not only at the next tick or reader | Not measured |

A read can now overtake its batch, and the daemon then refuses it. So no refusal of an early read counts, and it is asked again. That never happened in some 400 timed reads, and `read_overtakes_its_batch` forces it.
Only an executor's first 32 open reads ask early, since a join can leave thousands unread.

| One run of each, before the third change | Stock | Before | After |
|---|---|---|---|
| `revenue` | 4.41 (4.25 to 5.00) | 5.17 (4.67 to 5.51) | 4.85 (4.56 to 4.95) |
| Its waits for bytes, and for a core | 0.01, 0.45 | 0.67, 2.06 | 0.34, 1.52 |
| A sort of 450 MB | 2.25 (2.06 to 2.34) | 2.49 (2.27 to 2.92) | 2.54 (2.52 to 2.70) |
| Its waits for bytes, and for a core | 0.00, 0.17 | 0.35, 0.90 | 0.29, 0.87 |

## What is left

**The query costs 10% here, and the sort 13%.** Each of the sort's three slots loses 0.29 s, and the parts add up to 0.33: 0.23 of waiting for a core, 0.10 of waiting for bytes and 0.06 of hashing rows, less 0.06 that the plugin's decoder saves.
Its daemons take 4.5 to 6.5 CPU-seconds for each GB, where stock shuffle's network threads take under 1. It is spread thinly, and waking threads is its largest part.
Every byte is encrypted, checked, saved and read back, so the plugin cannot mend it.

Not built:

| Option | Most that it could gain |
|---|---|
| A thread that reads the socket ahead of the task | 8 ms of copying in a sort's task of 125, or 2% of the job, and only with a spare core |
| Steering readers to their deposits on fast links too | A sixth of the daemons' bytes in `deduplicated`. Spark would leave a slot idle for up to 3 s to do it |
| A cheaper hash of rows | 2 to 3% of the sort. It is what keeps changed rows from being read |

## Queries among sorts

The target is twice stock's speed, and the published runs have 1.4 to 1.6. Their forty JVMs do not fit six cores, so five queries ran beside one looping sort, on three workers at 200 Mbit/s.
Cells are seconds, summed over the tasks but for the first row. Those among sorts are medians of three runs, and the others one run.

| | Stock, alone | Tagflow, alone | Stock, among sorts | Tagflow, among sorts |
|---|---|---|---|---|
| The queries | 16.3 | 16.3 | 21.9 (21.0 to 22.9) | 22.8 (21.3 to 27.8) |
| Waits for shuffled bytes | 1.0 | 1.8 | 3.7 | 2.0 |
| Reading broadcasts, by TCP | 7.2 | 6.8 | 12.5 | 8.2 |
| Launching and loading tasks, by TCP | 2.7 | 3.3 | 6.0 | 4.6 |
| Other time off a core | 2.1 | 2.6 | 5.5 | 11.4 |
| A TCP round trip, ms | 0.1 | 0.1 | 4.2 | 0.4 |

I had guessed that broadcasts starve beside a transport that fills the link. They do far better than beside stock shuffle. Of the 11.3 s that the sort adds to stock's three network rows, it adds 2.9 to Tagflow's, and only 0.2 of that is shuffle.
Here the gain was then lost off the network. The sort's six slots shared the queries' six cores, so that is probably a wait for cores. Its counter was lost with the threads that ended.

**So no better order can meet the target.** In the published run a query took 5.25 s among sorts and 2.62 alone, so twice needs the sorts to cost it nothing. Spark's own TCP traffic and the shared cores both still do.

## On a quiet machine

`2f75e014`, with eight workers on 32 cores, in two rounds. **The target of 5% is missed in all four jobs.** Cells are stock shuffle's median and then Tagflow's, in seconds.

| Job | Time | Readers' waits for bytes | All CPU | GB: remote, and moved by the daemons |
|---|---|---|---|---|
| `sort` | 3.52, 3.99 | 0.97, 5.22 | 88, 98 | 3.04, 3.04 |
| `skew` | 2.88, 3.18 | 1.56, 2.62 | 57, 70 | 2.33, 2.33 |
| `revenue` | 6.64, 7.69 | 0.05, 2.04 | 113, 142 | 1.91, 2.31 |
| `deduplicated` | 11.77, 13.49 | 0.27, 5.16 | 237, 285 | 3.37, 4.86 |

`bench congested` was stopped for lack of time before stock shuffle's round had ended, so it gave no comparison.
