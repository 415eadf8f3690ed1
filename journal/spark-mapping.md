# Spark: how a stage becomes a coflow

## The problem

Tagflow wants flows with a sender, a receiver and a byte range. Spark knows none of them in time.
Adaptive execution fixes a task's range only after the map stage, the scheduler fixes its host only
when it starts, and the driver's block sizes are rounded (above 2,000 partitions, averaged). And one
mistake is worse than slowness: a needless fetch failure reruns maps, which on Spark 3.5 can silently
change the rows of a job with a random partition key.

## Who starts a transfer

- **Push when the maps end, and steer tasks to the data.** This gives closed coflows with exact sizes,
  and the transfer holds no cores. But placement is only a hint to Spark, it reaches only SQL, and in
  an earlier probe a steered query took 9.2 s against 2.2 s when one host was busy. Not built.
- **Each task asks when it starts.** The destination is always right, and retries, speculation and
  skew splits need no code. Chosen. The price shows in [spark-speed.md](spark-speed.md): a stage
  offers the network only its running tasks' input.

## How a task learns byte ranges

| Option | Cost |
|---|---|
| Ask each sender's executor for its index | A round trip to each sender from each task, over the congested links, and the executor must be alive. |
| Maps report exact lengths to the driver | Maps × partitions numbers on the driver, which Spark itself refuses to keep. |
| A `Partitioned` source | It gives receiver `r` one partition, but most adaptive reads span several. One flow for each block also makes maps × tasks flows. |
| A new source, `Slices` | One more form in the manifest. |

`Slices` won because it needs no framing in the daemon. The flow is, for each map, the relevant index
entries *as they are in the file*, and then the data between them: two plain extents. The reader gets
its block boundaries from the same bytes, and checks them against the map status. Boundaries matter,
since Java serialization and I/O encryption cannot be decoded across blocks.

The probe had hard-linked map outputs into a spool. Reading Spark's files where they lie is less
code, and leaves nothing to sweep when a driver dies. Each executor tells the driver its directories
once, and the file's place follows from its name.

## Falling back inside a block

Because the map side is untouched, stock shuffle can fetch the same bytes at any time. The easy way to
handle a daemon that dies for good in mid-block is to fail the task. But four failures end a job, and
a dead daemon fails every task on its host at once. So the plugin fetches that one block by stock
shuffle, skips what the decoder has had, and goes on underneath it.

Two things in Spark's reader shaped the streams. Deserializers take an `EOFException` for the end of
the records, so a broken connection must never look like one: that would drop rows in silence. And
Spark turns a decoder's `IOException` into a fetch failure. So Tagflow's troubles travel as another
type, and only a block that cannot be decoded is a fetch failure. Without that last rule, a corrupt
map output would fail the job where stock shuffle recovers.

A read has no timeout, since waiting behind other stages is the design. A separate probe each second
tells a queued read from a dead daemon. One deadline for the whole executor, not one for each task,
keeps a dead daemon from costing every later task the whole patience.

## What was checked against Spark

The reader and the shuffle manager of 4.3.0 were read decompiled, and the signatures compared with
3.5.10. Extending `SortShuffleManager` hides the one interface that 4.3.0 added. `ExternalSorter`'s
constructor is the only other difference, so both jars come from the same source.

Spark's own reader could not be reused: it takes its transport from the `BlockManager`. Its fetcher
can, and serves both local blocks and every fallback.

## Wrong guesses in the check

- Adaptive "local" reads were expected to cross hosts once the locality wait was 0. On 3.5.10 none
  did, and the check said so, because it demands remote bytes. The job now has fewer maps than hosts.
- A scenario saw no transfer at all. The one before it had left tasks in stock shuffle's 15 s of
  retries, holding every core but one executor's, so the whole job ran on one host.
