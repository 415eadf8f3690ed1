# Keeping the Spark maps that could change

## The problem

After one of three hosts was killed at a random moment, 5 of 30 ordinary ETL jobs failed on Spark 3.5, and none on stock shuffle. Each had lost a map that read a shuffle, whose second attempt gave other rows after results had been written.
On 4.3, Spark's own checksums failed 5 of 35 on stock shuffle and 5 of 38 on Tagflow. The default had kept a median of 15% of the result stage's input, and spent its ration on file scans.

## The rule

A map is repeatable only if its stage reads no shuffle or cache, and its whole query is a list of known steps with no user's function. Every other map is kept, and no task reads its shuffle until it is.
The hashes of rows stay, so a map that is wrongly taken for repeatable can fail a job, and can never change an answer.

| Option | Outcome |
|---|---|
| Keep them all, and wait for nothing, as `always` did | A host that dies in the last deposits' time still fails the job. On slow links that is seconds: `host_crashes_at_the_first_result` |
| Let readers start, and hold each at the end of its input | Not built. The last maps' blocks would cross the links twice, and a task that stops early commits its file before any hook of ours runs |
| Hold only readers that give results or fill caches | Not built. Two shuffles that are made from one need the wait too, so it would be a second rule |
| Call a map repeatable unless it reads a shuffle or Spark marks it | An RDD's function or a UDF with random keys is marked by nothing |
| **Hold every reader at its admission** | Chosen. It reuses the question that each executor already asks |

Deposits that readers wait for have their job's priority and places of their own, since full links give the lowest priority no time.
The wait ends when keeping cannot go on, by the test that reads use: no progress for the patience, in its turn. A map that Spark drops during the wait is a fetch failure for every waiting task, also one that needs none of its blocks. Otherwise that task would give the first result of a shuffle that is about to change.

## Figures

The jobs were eight ETL queries on 2.4 million rows, with three workers of one core, on a busy machine.

| Spark | Moment of the kill | Stock, in the earlier trial | Before | Now |
|---|---|---|---|---|
| 3.5.10 | Random | 0 of 30 failed | 5 of 30 | 0 of 40 |
| 4.3.0 | Random | 5 of 35 | 5 of 38 | 0 of 43 |
| 4.3.0 | The first output file is committed | 5 of 9 | 5 of 9 | 0 of 9 |

`clients/spark/ordeals --spark 3.5.10 ordinary_jobs_outlive_40_crashes` has since repeated the first row with five other queries on 900,000 rows: none of 40 failed, and each result was right.

With no loss the goal was 5% over stock's time, and it is missed. On 4.3.0, medians of four runs were 6.6 s against 5.8 for an aggregate and 14.7 against 12.4 for `dropDuplicates`: 17% more.
Spark and all four daemons shared four busy cores, one system after the other, so the cause was [found only later](spark-overhead.md). The earlier trial had 4% for the old default and 15% for `always`.

## Classes made in a task

PySpark pickles such a class with a random ID, which the hash took for a change. Leaving the ID out was not enough: a class's attributes are pickled in a call whose result is dropped, and only the ID had stood for them. They now count instead. `unseen_moves` has a class that differs only in an attribute.
That [proved unsafe](spark-written-rows.md), and the ID counts again. Such a job's maps are kept by default.

## The ordeals' time

They took 860 to 930 s, as 6,000 to 6,500 s of scenarios, seven at a time. Even the shortest took over 40 s, mostly to start eight JVMs. These now map Spark's classes from an archive, which took `host_is_killed` from 102 to 60 s, in one pair of runs on a busy machine.
All but the two longest use the quick compiler, and start with a small heap: a cluster had taken 5.5 GB. Stack samples of `few_descriptors` showed its tasks waiting for daemons that waited for cores, and no wait for a disk, so the two longest get the cores first.

## Functions that only claim to be deterministic

A tester lost a host under `aes_encrypt`, which draws its IV at random, and the job was stopped. Spark calls it deterministic, as it does any expression whose author has not said otherwise.
So only Spark's own classes are trusted now, including those that an expression calls by name. A search of their constant pools in 3.5.10 and 4.3.0, for sources of randomness and time, found that function and the KLL sketches. `approx_top_k` is left out too, unread.

## Aggregates over a scan

A scan's partial `first`, list or sum of doubles was called repeatable, since its input has one order. But a map that spills merges its groups in another, and where it spills depends on its neighbours' memory.
So only counts, extremes, and sums and averages with no double in their buffer are repeatable now. This was seen by reading. It costs `dropDuplicates` a deposit of its scans.

`study revenue deduplicated --systems stock never auto --workers 3 --cores 1 --rounds 3` then gave these, on five cores of a busy machine. Keeping costs less time than the runs differ by, and doubles the daemons' bytes for `deduplicated`.

| Seconds: median and range | Stock | `keep=never` | Default | CPU-seconds of the three | GB by the daemons, without and with keeping |
|---|---|---|---|---|---|
| `revenue` | 4.52 (4.45 to 7.93) | 4.34 (4.29 to 8.02) | 4.40 (4.28 to 5.90) | 16.0, 16.5, 15.5 | 0.19, 0.23 |
| `deduplicated` | 7.64 (6.93 to 7.80) | 7.48 (7.04 to 9.11) | 7.69 (7.59 to 8.11) | 25.0, 26.5, 28.8 | 0.33, 0.66 |
