# Comparing the rows that a Spark map wrote

## The problem

The plugin hashed JVM objects field by field as the writer took them, and Python rows by a model of what their pickles mean. Testers found four changes that it missed, each of which lost and doubled rows.
Every special case in such a hash is a claim that some bytes do not matter.

## The rule

A row is its serialized bytes, as read from the map's file. What cannot be read counts as changed, and so does a map whose tally never comes.

| Rows | What is hashed |
|---|---|
| SQL | The row's bytes, as the writer copies them |
| A JVM RDD | The file is decoded, and the shuffle's serializer writes each key and value again by itself |
| A Python RDD | Each batch in the file is cut into rows. All opcodes of a row count with all their bytes, but for frames and the numbers of the memo |

| Option | Outcome |
|---|---|
| Hash each partition's bytes in their order | Not built. A map that reads a shuffle has another order each time, so every such rerun would be stopped |
| Hash each Python batch whole | Not built. The order decides the batches, so the same holds for every Python job with two shuffles. It is what happens to a batch that cannot be cut |
| Leave out the random ID of a class that a task has made | Built earlier, and removed. Two classes that the driver has made can differ only in that ID, and a reader can tell them apart. `twin_classes` changed unseen |
| A new Java stream for each object | 1.6 to 2.6 µs a row |
| **One Java stream, reset after each object** | 0.5 to 1.2 µs |

## The cost

Nanoseconds of CPU for a row, in one loop of 500,000 on a busy machine. An RDD's map now decodes and hashes, as well as writes.

| Serializer | Value | Write | Decode | Hash |
|---|---|---|---|---|
| Java | A long | 272 | 361 | 462 |
| Java | A tuple of three | 691 | 855 | 1,167 |
| Kryo | A long | 104 | 86 | 93 |
| Kryo | A tuple of three | 359 | 185 | 270 |

The ordeals have 15 sound jobs that lose two executors in mid-read: those of `same_rows_pass` and `sound_jobs_are_stopped`, and two in `harmless_reruns_pass`.
With `keep=never`, 9 were stopped before, and 10 are now. The tenth has a class that a task made, which 0.7.0 stopped too. With the default, none of the ten is stopped.
Not among them: Python rows in another order are now stopped if they share an object of over 16 times their size, and are no longer stopped if they share a cycle.
