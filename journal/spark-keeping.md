# Keeping Spark's map outputs on other hosts

## The problem

The plugin only replaced the fetch. A lost host's maps ran again, dynamic allocation needed a shuffle service, and after a crash the plugin was 5 to 12 s slower than stock shuffle. On Spark 3.5 a crash under a job with random keys silently changed its rows, with the plugin as without.

A throw-away probe pushed each block to its probable reducer, in one open coflow for each shuffle. On four workers it reran no map and finished 1.6 to 5.2 times sooner after a loss. But it took a stage of 400 maps by 1,000 reducers from 9.4 to 12.2 s and a skewed join from 4.5 to 5.5 s, and once stalled for 72 s.

## Choices

The options that lost below were judged from the probe's figures and from Spark's code. They were not built again.

### What a copy is

| Option | Outcome |
|---|---|
| One open coflow for each shuffle, as in the probe | One draining host, or one sender whose files had gone, failed the whole shuffle's copies. It cannot be read anywhere or moved before its verdict |
| A flow for each block, as in the probe | The wide job's map stage went from 2.0 to 7.7 s |
| **A small sealed coflow for a few maps, with a flow for each band of 64 KiB or more** | Chosen. "Kept" is then the verdict, a failure costs one deposit, and repairs, moves and remote reads are the daemon's own |

A band is read whole, so a reducer of tiny blocks would read far more than it wants. It uses a copy on its own host only if that is at most eight times what it wants, and otherwise pulls from packs as before.

No task waits for a deposit. The probe's reducers did, so the push needed an order of its own, and a stalled disk stalled the job. Here a deposit has the lowest priority and is unknown to readers until it is complete. The price is that the first reducers pull the last maps' blocks, which then cross the link twice.

### How Spark is kept from dropping an output

| Option | Outcome |
|---|---|
| `supportsReliableStorage` | It covers the whole application, kept or not, and a standalone worker's loss ignores it |
| `updateMapOutput` with a host that does not exist, as in the probe | It revives an output that a rollback has removed, decommissioning overwrites it, and local reads lose their locality |
| **A subclass of `ShuffleStatus`** | Chosen. No status changes. It declines only the drops that stock Spark makes for lost files, so with no fault Spark sees what it always did. It also hears of exactly the attempts that Spark accepts, so a losing attempt is never sent |

It costs four private fields, and a base class for each of two constructors.

A fetch failure on a kept map does not drop it. Otherwise a task that was already fetching from the dying host by stock shuffle would have a kept map run again. Only a reader's report that the copy is unreadable does. One such report drops all the shuffle's orphans, since a stage has four attempts and deposits share their holders.

### When a silent host is given up

Giving up a host that had only frozen [once changed a job's rows](bugs/spark-rows-change-after-host-freezes.md). "Its maps are kept" is not enough to make that safe: it may have a local checkpoint or another host's last copies. "All its maps" is too much: a reducing stage is usually a map stage too, and its newest outputs are never kept yet. So the test is on shuffles that a task has begun to read.

I first meant to pass over shuffles that no running job has. That is wrong for `toLocalIterator`, which reads one shuffle in many jobs. So an old shuffle that was never kept leaves the host to Spark's timeout, and `auto` spends its spare allowance on old shuffles.

## The default

[The figures](figures/spark.md#kept-maps) are for `auto`. Against the goals:

| Job | Goal | Measured |
|---|---|---|
| A crash | 1.6 | 1.55 in three runs, and later 1.57 in five |
| Silence | 4 | 4.19, in one run |
| Notice | 1.3 | 1.58 |
| Slow maps on slow links | 1.5, and ahead of Spark's push | 1.33 against its 1.31, and later 1.18 against its 1.26, with 5% of the CPU time stolen |
| Congested links | 1.7 | 1.12 on one disk of a disturbed machine, and 2.31 in memory |
| TPC-H, a sort, a skewed join, a wide stage | 0.97 | 1.02 in one round, 0.78 (0.84 in memory), 0.79 (0.86), 1.54 |
| Random keys on 3.5, 50 crashes | Right rows | 50 of 50, with no map rerun |

`auto` allows 8 MiB for each second of task time. That was an estimate, from about 2 CPU-seconds for each GB, of what costs under 2%. No other value was tried. The sort bears it out: in four runs in turn, in memory, stock shuffle took
4.35, 3.43, 3.03 and 2.92 s, `never` 4.59, 3.71, 3.47 and 3.38, and `auto` 4.72, 3.80, 3.46 and 3.55. So keeping alone costs it about 2%, and the pull 11%, or more where nine hosts share a disk. Only a read that does not pass through the disk
would mend that. `never` was not timed on the other jobs, nor `always` on any.

On slow links each host sends 450 MB, which takes 12 s, so no order could reach 1.65. An eighth of that is the host's own run, which goes only for safety. Sending it last is untried.

## Where the misses come from

The study now reports each job's parts. These are medians on 32 cores, in memory, with the daemon built by thin optimisation.

| Job | Stock | `auto` | Cause |
|---|---|---|---|
| The sort | 1.53 s mapping, 1.69 reading, 79 CPU-seconds | 1.76, 2.08, 101 | Readers use the same CPU, but wait 6.3 s against 0.5, or 0.24 s for each of 24 slots. The other 21 CPU-seconds were not profiled. Spark's push takes 119, and is slower still |
| The skewed join | 1.67, 1.27, 63 | 1.75, 1.64, 81 | The same: 3.7 s of waits against 0.5 |
| Slow maps | 7.8 s mapping, 12.1 reading | 8.3, 7.8 | The daemons move 4.11 GB, which is 13.7 s of the links. Readers need 3.04, of which 1.20 was there early. The goal of 1.5 allows 13.5 s for the whole job |
| A crash | 21.0 s mapping, 33.1 reading | 17.3, 16.6 | The job's sleeps alone take 29 s. All waits for bytes are 18 s, or 0.9 s for each slot, and the goal is 0.6 s away |

A deposit that is under way does not help a reader, which pulls its blocks again. Withdrawing the flows of partitions whose reducers have begun would save that, but the map would then not be kept. It is untried.

On congested links the order gives the whole gain: under 0.01 GB was in place early, since full links leave the lowest priority no time. The largest job waits behind the other two, which never pause. It took 27.9 and 36.5 s against 19.8, with 491 and 700 s of
waits for bytes. The earlier 55 s did not recur in memory, so the shared disk or the stolen CPU time remains the suspect. Stock shuffle ranged from 9.3 to 20.7 s for the smallest job, so 2.31 is not a steady figure.

A log showed deposits of a finished job holding both of an executor's places for up to 24 s. `74b32ab9` withdrew those. The smallest job then took 7.62 s (7.35 to 10.33) against 7.47 (7.29 to 8.71), and still nothing was early, so `acd56e2d` removed it.
The later figures in memory are from the first of these commits, and the second congested run is without it. Giving early deposits their job's priority and rank was tried once, on a busy machine, and showed nothing: 10.4 s against 11.3, where neither change had given 9.6.

## Wrong guesses

- I replaced the tracker's table with a map that overrode `put`. That worked on Spark 3.5, and did nothing on 4.3, whose Scala calls `compute`. My first scenario passed all the same, as it only timed the job. It now requires the reason of the failure. A dynamic proxy of Scala 2.13's map interface cannot be made.
- I took a deposit's holders to change only by the driver's reroutes. `drain --move` gives a lot to the host that holds least of the coflow, which was the deposit's own sender, and that host's crash then doubled 4,380 rows. A test found it. The daemons now choose a
  coflow's only sender last, and the driver asks them who the holders are, and moves a lot that is on its sender.
- The harness counted reruns by stage, and so saw none of stock shuffle's: adaptive execution reruns a map in a new stage. It now counts by RDD. The timed runs show that no kept map ran again only by having no fetch failure.
- A fetch failure that spared its maps still used up one of the stage's four attempts. With every executor's files corrupt and their daemons dead, the job was aborted, where it passes without keeping. Such a failure no longer counts.
- Room was first judged by what had been deposited, so the first deposit always fitted, however large. A shuffle now needs room for all that it is expected to have.
- While a map stage runs with no shuffle service, Spark reruns a lost executor's maps without asking its tracker. `Scheduler.neverResubmit` is for that.
- The harness took an executor's "Successfully connected" line for its start. One executor in five never logged it.
- The scenarios took any 5 MB for a stage's transfer. Deposits move while maps run, so `executor_is_lost` could strike in the map stage, where Spark reruns maps with no new attempt. It failed one run in four. Bytes now count from the reading stage's coflow, and `deposits_are_interrupted` keeps the earlier moment.
- `neverResubmit` looked for stages in Spark's sorted queue, which leaves out one whose tasks have all started. So maps of the last wave ran again although they were kept. It showed only on a loaded machine, and `newest_maps_host_crashes` now aims at it.
- I took an executor's files to last until Spark drops its outputs. One that dynamic allocation gives back deletes them about 5 s sooner, and a new executor that started in that time had a fetch failure. Its deposits are now read as soon as Spark asks for its end.
- A deposit's release was tried once, and the driver's stop waited 5 s for all of them. With 5,000 deposits, some stayed until their leases ended.
- Repeating those releases did not mend `block_changes_before_fallback`. What it had left behind were the driver's empty trials of silent hosts, which now have short leases.
