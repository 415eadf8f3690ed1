# A shuffle for Python, and Dask on top of it

## The problem

A trial of b0b15fdf as a new user found no wrong answer, but much work. The page's first snippet was silent for 30 s beside a running local cluster. A PyArrow join needed 27 lines for
index files and flow numbers, and 18 more for two recoveries. A read of 500 MiB took 1,000 MiB. The targets were:

| Target | Result ([figures](../docs/performance/python.md)) |
|---|---|
| Dask 1.3 times sooner than P2P on idle links | Met: 1.5 and 1.6. One join in three lost, at 0.95 |
| Its short queries twice as soon on congested links | Met between two Dask clusters, at 2.2. Within one, the medians give 2.1, but two runs of three were under 2 |
| Level with Flight on large pieces | Missed: 13% and 23% later |
| 5 times sooner than Flight on pieces of 8 kB | Missed: 4.3, measured before the last change below. Flight with batched calls is over 4 times sooner than Tagflow |
| A read within its buffer and a tenth | Met |

## The client

**No HTTP library.** These are the client's CPU times on the Unix socket, as medians of three runs on a busy machine.

| | A small call, ms | 200 MiB into a buffer, ms |
|---|---|---|
| `http.client`, as chosen | 0.26 | 48 |
| httpcore 1.0.9 | 0.41 | 139 |
| aiohttp | 0.29 | 104 |
| `AsyncClient` | 0.77 | 48 |

Both libraries hand out `bytes`, which must be copied. Keeping connections saved the client no CPU on the Unix socket (0.26 ms either way). It is for TCP, where each connection costs a handshake and a port.
A connection is not kept after a read over TCP that renews a lease, since the daemon would take it for a reader.

**asyncio runs the blocking code in a thread.** The retries, probes, resumes and holds are subtle, and many fault scripts guard them. A core without I/O would have needed its own HTTP parser and two transports with TLS, and was not built.
The thread costs 0.5 ms a call. Each call has its own, since in a shared pool the waits could keep out the `seal` that ends them. Cancelling shuts the call's socket down.

**Checksums on the Unix socket are off by default.** The daemon has just compared them, and the pure-Python CRC takes a core for each Gbit/s. A compiled one would be the client's only dependency.

A timeout must not wait for the end of its hold, so that moved to a thread after a second. The first version hung at exit, where `Thread.start` never returns. `python_read_many_withholds_empty_flow` found it.

## The shuffle class

Map m is batch m, so the daemon's `conflict` picks the first attempt. A later one takes over by a reroute, and only from a silent host. Reads wait for the verdict, which makes tasks that give other rows on each attempt safe.
Independent batches came later, and could replace both rules.

**Deleting the maps' files** was the hard part. The owner cannot reach other machines' files, and their writers must ask whether the coflow is released. We guessed that some call would say so without renewing the lease.
None does: `ready` and another key's calls give the same answer before and after, and a status, an inventory and even a refused read renew it. Writers that polled would keep a dead owner's shuffle for ever.
So all hosts ask at the same ages of the coflow, each a quarter more than the last, and the lease runs out in a gap.

**Small pieces are bound by the interpreter's lock.** The first version spent 225 µs of CPU to write a piece of 8 kB. Arrow gives up the lock in every call, and each hand-over among four threads costs more than the piece.

| Writing a piece of 8 kB, µs | One thread | Four |
|---|---|---|
| A stream into a Python file | 22 | 111 |
| A stream into Arrow's own file | 11 | 43 |
| The schema once, and `serialize` for each batch | 6 | 19 |
| One stream for all the pieces, not yet cut | 4 | 1.4 |

| The whole exchange, on a shared machine where Flight by piece took 4.4 to 5.9 s | Seconds |
|---|---|
| A stream for each piece | 1.52, 2.50 |
| `serialize` to write, and small pieces spliced into one stream to read | 1.12 |
| A socket buffer of 256 KiB, no `settimeout` for each read, and cheaper `FlowRange`s | 0.86 to 0.93 |
| One stream for a run of pieces, cut by its messages' headers | 0.74, 0.78, 0.85 |

What is left is spread evenly over the Python that names and frames each flow. Only fewer flows would reach batched Flight: one for each map and host, read by partition.

On large pieces the whole gap is in the maps, 0.73 s against 0.38 to 0.46 s, which write files while Flight's keep a reference. The reducers are sooner than Flight's. Closing it needs sources in memory.

## Dask

A prototype replaced `DataFrameShuffleRun` on every worker, so it could not fall back: workers might disagree about the transport. Now the scheduler chooses for each run, from the hosts that the workers report in their
heartbeats, and puts the choice in the run's specification. The scheduler needs no daemon, since every worker opens the same coflow. There is one recovery: any error from Tagflow starts that shuffle again on P2P.

## Under faults

| Load | Faults | Result |
|---|---|---|
| Six shuffles at a time for 100 s, with one or two copies, and other bytes in each attempt | 26 kills and pauses of daemons, of up to 7 s | All 221 were right, and the slowest took 12 s |
| Three Dask joins at a time for 120 s | 10 kills of workers, and 9 kills and pauses of daemons | All 116 were right. 37 of 289 runs of a shuffle fell back |

Two earlier runs of the second load hung. The stacks of one showed threads that waited for the locks of `functools.cached_property` in Dask's planner, which under Python 3.11 are shared by all instances. The load
had its clients and its scheduler in one process, and ran with those locks removed. The benchmark plans one query at a time for the same reason.
