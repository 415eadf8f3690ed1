# Spark against stock shuffle

On congested links smaller jobs finish 1.1 to 2.3 times sooner, and the largest pays for it. A job whose host is killed finishes 1.6 times sooner. On idle fast links queries are level with stock shuffle,
and a large sort takes 18 to 28% longer. These figures are of 0.5.0, and lack the cost of [checking rows and sources](../../CHANGELOG.md) and of [keeping every map that is not repeatable](../spark-unrepeatable-maps.md#figures). YARN, Kubernetes and Celeborn were not run, nor slow disks, nor daemons without real-time priority.

## Method

Every figure is **real**: Spark 4.3.0 in standalone mode, and daemons with encryption, syncs and real-time priority, on AMD EPYC virtual machines. TCP is BBR. The plugin has its default settings.

On one machine, each host is a network namespace, which needs root. Its link has a `tc` cap each way, an MTU of 9000, and a drop-tail queue of 1.3 ms or 256 KiB, whichever is more. All hosts share the cores, and
either one virtual disk or a tmpfs (`TMPDIR`). After a warm-up the systems take turns, and a run fails if their results differ. Sorted rows do not compress, and are checked by their count and a sum of their hashes.

Times are seconds. Ratios are stock over Tagflow, so above 1 Tagflow is faster. The machines' speed varies twofold, so compare times only within a row.

## Kept maps

    clients/spark/study sort skew wide tpch slow congested crash silence notice

This runs eight workers of three cores on one machine of 32, with socket buffers of 4 MiB. Stock shuffle has its service, and Spark's push-based shuffle runs under its test flag. Times are medians, with their ranges.

| Job | Runs | Stock | Spark's push | Tagflow | Ratio |
|---|---|---|---|---|---|
| A host is killed while reducing | 5 | 55.9 (54.9 to 56.3) | | 35.6 (34.6 to 36.4) | **1.57** |
| It has 10 s of notice | 3 | 53.1 (53.0 to 53.4) | | 33.6 (32.9 to 34.8) | **1.58** |
| 900 MB at 0.3 Gbps, beside two larger jobs | 5 | 17.6 (9.3 to 20.7) | | 7.6 (7.4 to 10.3) | **2.31** |
| The job of 1,800 MB beside it | In a loop | 20.1 (18.4 to 24.5) | | 14.0 (11.2 to 17.6) | 1.43 |
| The job of 2,700 MB beside it | In a loop | 19.8 (18.3 to 25.9) | | 27.9, once | 0.71 |
| 3.6 GB from maps of 1 s, at 0.3 Gbps | 3 | 20.2 (19.2 to 20.6) | 16.0 (15.6 to 16.1) | 17.1 (15.1 to 20.2) | 1.18 |
| The same, on another machine | 3 | 19.8 (19.7 to 21.6) | 15.1 | 14.8 (14.8 to 14.9) | 1.33 |
| A sort of 3.6 GB, at 10 Gbps | 5 | 3.50 (3.18 to 4.81) | 4.82 (3.64 to 5.47) | 4.14 (3.65 to 5.44) | 0.84 |
| The same, on one disk | 5 | 3.48 (3.12 to 4.97) | | 4.45 (3.92 to 6.24) | 0.78 |
| A skewed join of 3 GB, at 10 Gbps | 5 | 3.07 (3.01 to 3.94) | 3.88 (3.53 to 4.16) | 3.56 (3.17 to 6.15) | 0.86 |
| The same, on one disk | 5 | 2.69 (2.53 to 2.99) | | 3.41 (3.15 to 4.08) | 0.79 |
| 400 maps by 1,000 reducers, on one disk | 5 | 3.71 (3.54 to 3.87) | | 2.41 (2.32 to 2.71) | **1.54** |
| The 22 TPC-H queries at scale 1 | 1 | 31.3 | | 30.8 | 1.02 |

The job that loses a host has 120 maps of 3 s and 144 reducers of 2 s, and up to six such clusters ran at once. After a kill, stock shuffle reran up to 22 maps, and Tagflow none.

The congested systems run one after the other, and vary widely. In a second run on Tagflow the three jobs took 7.5, 13.8 and 36.5 s. On one disk, on a machine that lost a tenth of its CPU time, the smallest gained only 1.12, and the largest took 55 s against 21.

## Queries among sorts

    clients/spark/bench congested --seed 2 --rounds 3 [--machines ... --machine N --mtu 60000]

Five applications start together on four workers with links of 200 Mbit/s. Two share the TPC-H queries, and three sort 1,200 MB once, 600 MB twice and 300 MB four times. These are means of three rounds on five machines
of 8 cores, joined by tunnels, with 95% bootstrap intervals. They predate 0.4.0, which gained 1.39 to 1.43 for queries on one machine.

| | Stock | Tagflow | Ratio |
|---|---|---|---|
| A query, which takes 2.62 s alone | 5.25 | 3.22 | **1.63** (1.59 to 1.66) |
| A sort | 16.0 | 14.1 | 1.14 (1.12 to 1.18) |
| The largest sort | 30.3 | 40.8 | 0.74 (0.70 to 0.80) |

[The journal](../spark-speed.md#four-workers-before-maps-were-kept) has the other layouts, and `bench idle`, `sort` and `small`.

## Where Tagflow loses

- **The largest job on congested links** goes last, by design.
- **Large stages on idle fast links.** Every remote byte is encrypted, saved and read back, where stock shuffle fetches plain bytes into memory. The sort takes 101 CPU-seconds against 79, and its readers wait 6.3 s in all against 0.5. Keeping costs it only about 2%.
- **Slow maps on slow links** gain little more than with Spark's push, or less. The daemons move 4.1 GB where readers need 3.0: each host's own partitions go to a second host, and a block can be both pulled and deposited.
- **Small stages on idle links** take 2 to 6 ms longer, for three syncs. A short query can take 5 to 20% longer.
- **Broadcasts and Spark's calls** still go by TCP, and wait where Tagflow fills a link. Setting `link.gbps` to 90% of the link speeds up queries and slows down sorts.
