# Giants leave room for bytes that are due

**Kept: a short coflow's declared bytes count against much larger coflows' credit until they are saved. It gains about 4% where cores are short, and costs up to 2% where they are not.**

## The problem

In `blocks`, three full links needed 33 cores of 32, and every hop of a small stage took 2 to 5 ms ([sheaves.md](sheaves.md) has the timeline). Ranks order only flows that are on offer.
So while a burst of short stages was being parsed, shared out and opened, giants kept the links and the cores full.

These probes needed almost no code. Each is one run of seed 11, cut to 2.5 s, on 32 virtual Zen 3 cores that lost about 15% of their time.

| Probe | Mean, ms | Smallest quarter | Giants |
|---|---|---|---|
| None, twice | 122, 108 | 69, 66 | 457, 500 |
| Six more quanta of offers and unsynced bytes for short coflows | 125 | 66 | 425 |
| The threads that move bytes at nice 10 | 81 | 45 | 378 |
| Two lanes for six | 78 | 39 | 430 |
| **Giants submitted at a lower priority, so that they stop for rushes** | **65** | 36 | 402 |
| Stages of over 16 MB at a lower one too | 75 | 22 | 577 |

I had expected the second row to help. Niceness was not pursued, since a thread cannot take it back, and it would starve beside tasks.

## The rule

A stop idles the link whether or not hosts are late. A smaller window does so only if they are: a few quanta fill a link whose round trip is 0.3 ms, and a third of it at 4 ms.
A tiny stage's bytes take almost none of the window, so a stream of them leaves a giant alone.

Means in the simulator, which has no late threads and so shows only the cost. They are in ms, for seed 1.

| Variant | `blocks` | `volleys` | `fast` | `pod` | `rack` |
|---|---|---|---|---|---|
| None | 26.9 | 13.5 | 47.2 | 155.9 | 617 |
| Coflows of up to 400 quanta; giants keep 2 quanta of credit | 26.8 | 13.5 | 47.4 | 157.8 | 632 |
| The same, and they keep none | 26.7 | 13.5 | 47.5 | 159.1 | 637 |
| Coflows of up to 50 ms, until saved; giants keep 2 quanta, granted or unsynced | 26.8 | 13.7 | 47.8 | 163.2 | 621 |
| **The same, and they keep 5** | 26.7 | 13.6 | 47.8 | 158.7 | |
| They keep 7 | 26.6 | 13.5 | 47.5 | 156.9 | |

The first variant raised `rack`'s p99 by 14%, since 400 quanta last 0.6 s on its links. Late threads cost milliseconds, so the limit became a time.

## What it gains alone

Most of the probe's gain had gone by the time that this was built. Sheaves and a cheaper [receiving path](receiving.md) had relieved the cores. On 32 quiet Zen 3 cores, with one run of each:

| `blocks`, seed 11 | Mean, ms | Median | p99 | Smallest quarter |
|---|---|---|---|---|
| Off, twice | 34.2, 34.1 | 20.5, 20.8 | 321, 322 | 12.7, 13.0 |
| Giants keep 2 quanta, twice | 34.3, 33.4 | 19.6, 18.2 | 331, 327 | 12.6, 12.2 |
| And due bytes count eight times | 33.8 | 18.1 | 331 | 11.7 |
| And they count for longer, against coflows three times as large, which keep 1 | 34.1 | 16.3 | 329 | 9.5 |
| **Giants keep 5** | **32.2** | 17.8 | 325 | 11.3 |

With 2 quanta, `volleys` went from 13.3 to 12.8 ms, and its p99 from 33 to 39. `disk` did not move.
On 32 Xeon cores that other work also used, four runs each in turn gave these means, with 5 quanta:

| Seed | Off | On | p99, off | On |
|---|---|---|---|---|
| 11 | 51.7, 54.2, 58.3, 51.2 | 45.6, 52.1, 54.7, 51.3 | 316 to 324 | 327 to 330 |
| 12 | 55.3, 59.2, 55.4, 50.3 | 50.9, 50.1, 53.1, 58.2 | 636 to 796 | 774 to 859 |

So the mean falls by 4 to 5%, which is near the noise, and the largest stages take 3 to 10% longer. It was kept because hosts that share their cores with tasks are the usual case.
