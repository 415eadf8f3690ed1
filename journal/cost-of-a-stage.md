# What a stage costs apart from its bytes

**Kept: receivers hear the verdict at once, promises and releases go to a quorum first, and manifests are packed off the control plane. The targets were missed:
a tiny stage takes 2.0 to 2.3 ms until it is read, for 1.3, and 5.2 to 6.3 ms of CPU, for 4.**

A lone stage of two small flows took 20 syncs, two of them for its bytes, and 248 wake-ups. A bare model of the same hops took a third of its time. [short-stages.md](short-stages.md) has the earlier work.

## Where it goes

Six daemons on loopback, with stores in memory. A trace of every system call of one of the quickest stages, on three busy Xeon cores, in µs. The trace itself adds about a tenth.

| API | Steward | Members join | Source opens | Offer and grant | Data | Store | Report | Steward | Keepers | Answer | Read |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 160 | 180 | 200 | 300 | 370 | 100 | 110 | 130 | 140 | 280 | 90 | 390 |

No timer is on that path, and no step has a fifth of it. We had expected the kernel to take most of the CPU, as in an earlier profile. Once the standby no longer woke for little work, the kernel had 25%, the daemon 58% and
the C library 16%, and no function had over 3.4%. Decoding a message of 100 bytes took about 7 µs. Our reading is that each of some 60 wake-ups runs its code from cold caches. The machine has no counters to confirm that.

## Each change alone

One program with a switch for each change, in six clusters side by side that took turns of 60 stages, on five quiet Zen 3 cores. A row has that change turned off. Three runs.

| Off | Verdict, ms | Until read, ms | CPU, ms | Syncs |
|---|---|---|---|---|
| Nothing | 1.71, 1.68, 1.58 | 2.03, 2.00, 1.85 | 5.59, 5.42, 5.18 | 16 |
| Up to eight receivers hear the verdict at once | 1.67, 1.67, 1.57 | **2.26, 2.27, 2.11** | 5.76, 5.71, 5.40 | 16 |
| A quorum first | 1.69, 1.69, 1.62 | 2.02, 2.02, 1.91 | **6.00, 5.94, 5.78** | **20** |
| One thread wakes to open a source | 1.72, 1.70, 1.61 | 2.05, 2.02, 1.89 | 5.56, 5.48, 5.27 | 16 |
| One allocation for each encoding | 1.73, 1.71, 1.65 | 2.04, 2.04, 1.94 | 5.64, 5.51, 5.35 | 16 |
| All four | 1.70, 1.64, 1.62 | 2.31, 2.22, 2.19 | 6.40, 6.16, 6.13 | 20 |

So together they gain 12% of the time until the read and of the CPU, and **nothing on the verdict**. The last two are within the noise. With eight clients on a disk, where syncs are shared anyway, they took a stage from 5.6-6.0 ms of CPU to
5.0-5.5. The quorum alone gave 1 to 4% of that, and 1.4 syncs.

Against 0.4.0 in turn, with the new threads, reads and store as well, and other clusters busy on the machine's other cores:

| | 0.4.0 | Now |
|---|---|---|
| In memory, until read, ms | 2.46, 2.48, 2.34 | 2.34, 2.11, 1.98 |
| On a disk | 4.09, 4.14, 3.93 | 4.05, 3.49, 3.60 |
| Its 95th percentile, **which is worse** | 7.9, 8.6, 7.8 | 13.8, 9.7, 11.0 |
| Eight clients on a disk: CPU for a stage, ms | 8.6, 8.0, 8.1 | 6.3, 5.6, 5.2 |
| Their stages a second | 426, 463, 475 | 520, 599, 631 |

We did not isolate the worse tail. A quorum with no spare waits for its slowest sync, for up to 4 ms, and the store had changed too.

### A quorum first

Promises, the verdict and the release each took a sync at six keepers, of which four count.

| Option | Outcome |
|---|---|
| Let the link hold back the other two keepers' messages | Not built. It changes no role, but in a large fleet nothing comes for them to ride on, and the release is still synced |
| Never ask them for a promise | Not built. A keeper whose clock is fast lifts its floor only at such a request, and would depose the term at its write |
| Send that request with the first write, and the last record in place of the release | Kept |
| The same for the verdict | Not built. It is on the client's path, where the quickest four of six are worth their cost |

Only a client that waits for the verdict has its promises asked for so, since the bytes move meanwhile. A keeper that has just died costs the verdict a round trip and a sync, and the release 4 ms, until its link shows a stall. The figures above are from before the verdict's wait was cut from 4 ms to that.

## Manifests

For 100,000 listed flows, the parse took 1 µs a flow. Checking, packing, unpacking again, cutting and encoding took 1.3 µs, all in the control plane. Our wrong guess was that this
made a submission slow. It is a fiftieth of the 120 µs that such a flow cost in all, and a submission waits for its senders to open every source. But it did stop the host's other coflows.

The thread that parses a body now also checks, packs and cuts it. A peer's control datagrams share a system call. Three runs of three manifests each, before a pair's flows were bundled:

| | 0.4.0 | Now |
|---|---|---|
| The slowest tiny stage at the same front, while it admits 100,000 flows, ms | 198 to 314 | 73 to 125 |
| The same from then until the verdict | 196 to 314 | 49 to 85 |
| That submission, s | 1.1 to 1.4 | 1.2 to 1.8 |
| A submission of 1,000 flows, ms | 19 to 23 | 26 to 27 |

The shared system call alone took a stage of 650 listed flows from 12.8, 12.3 and 12.7 ms to 12.7, 11.9 and 12.3.

A host's control plane still does these in one step each: encoding the shares, taking in a share, comparing the sums, and unpacking and cutting a batch that is added to an open coflow.
With bundles, on three busy Xeon cores, the slowest tiny stage beside such a manifest still took 115 to 193 ms.

## How the program is built

A tiny stage with its read and release takes about 40 passes of control. A pass that does little takes 5 µs just after another, and one that joins a coflow takes 140 to 440. So the layout of the code matters more than any one function.
These clusters took turns of 30 stages, 480 in all, on four Xeon cores with stores in memory. The first two rows are `ae6609c8`, and the others a little later.

| | Until read, ms | CPU, ms | `volleys`, ms |
|---|---|---|---|
| Thin LTO | 1.79 | 5.13 | 14.7, 13.1 |
| Fat LTO, and one unit of code for each crate | 1.64 | 4.62 | 13.7, 12.6 |
| No LTO at all | 2.49 | 7.48 | |
| LTO only within each crate | 1.94 | 5.63 | |
| The same, and the API's, the sources' and the receiving threads run control themselves | 1.84 | 5.62 | |

The last was not kept. It gained nothing under load, and a long pass would hold up every call.
Fat LTO took as much CPU to build, but 8.7 minutes for 4.6 on four busy cores, since its last step has one thread.
Thin LTO with one unit for each crate lies between them: 1.74 ms and 4.88 of CPU, beside 1.87 and 5.28 for thin and 1.69 and 4.68 for fat. Its chain of crates took over six minutes there.

## What failed

Huge pages for the heap, huge pages for the program's code, and a longer cache in glibc's allocator were each tried twice on a busy machine. Each was better than no change in one run and worse in the other, by up to a fifth.
That shows no large gain, and could hide a small one.
