# Spark: wide stages and small blocks

## The problem

A flow named two files for every map that its executor had run. So a stage's manifests grew with
maps × tasks, and met the limit of 64 MiB near 3,000 × 3,000. The sender's daemon also opened each of
those files twice for each task, and the task built a decompressor and a deserializer for each block.

## Options

| Option | Manifest | Work for each block | Other costs |
|---|---|---|---|
| Register each executor's list of files in the coflow, and let a flow name the list and a range | Small | The same: 67 million remote pieces at 10,000 × 10,000, empty or not | A new stored source, and a few bytes that expand to thousands of files |
| A listing file beside the outputs, which the daemon reads | Small | The same, or one open for each block that is not empty if the listing is transposed | A file format in the daemon that only Spark uses |
| Each executor copies its outputs into one file, by partition | Small | None in the daemon | A copy, and the tasks wait for it |

The first two were judged, not built. They fix the manifest and leave the work, which is what makes small
blocks slow. The third needed no change in the daemon: a pack and its index are just another pair for
`slices`. It also lets a task read its own executor's blocks with one seek.

A pack is made for one stage attempt, from the map IDs that the driver has at that moment, and deleted
with it. Packing as maps finish would hide the wait, but it cannot know which attempts will win, nor
whether adaptive execution will leave the stage so few tasks that the copy is wasted. The task checks
each partition's header against its own map statuses, and any difference sends it to stock shuffle.

At 1,000 × 2,000, with 313 MB remote, on a machine so busy that only the counts mean anything:

| | CPU-seconds of the job | In the reading tasks | Control MB from the driver's host |
|---|---|---|---|
| Stock, five runs | 201 to 219 | 37 to 41 | |
| Map by map | 307, 312 | 43, 48 | 113 |
| Packs | 134, 105, 99 | 17, 14, 13 | 7 |

An executor packed its 250 outputs in 0.2 to 0.4 s, in a run with three quarters of the rows.

## Many executors

With packs a flow still takes about 250 bytes of JSON, much of it three random UUIDs in Spark's paths. So
10,000 tasks on 200 executors would pass the limit too. A source that refers to an earlier flow's files
would save about a factor of ten and leave a wall at 4 million flows. Going on in a new coflow has no
wall, also serves executors that have left and cannot pack, and lets the daemons free the full ones.
Its price is a later ticket for the rest of the stage. With packs turned off, 3,000 × 3,000 went wholly
by Tagflow in seven coflows, with daemons under 75 MiB.

## The cost of a batch

A member's every report asked whether a late source was missing, by searching all the coflow's sources.
That was 37% of the daemons' CPU at the 50,000th batch. A sender's CPU-seconds for each 10,000 batches:

    7.1  8.3  9.7  11.8  14.5

It now keeps the set of missing ones, and the same figure stays between 4.2 and 5.3 up to 100,000. That
run had more callers at once, so compare only the slopes. Other work on the machine moved such figures
by a factor of two, so the check takes turns between a large coflow and a new one.
