# Making the simulator fast enough

## The problem

The 4,000-host workload is 170 million chunks of 8 MiB. I guessed a billion events at 0.5 to 1 us each,
which would just fit 15 minutes on one core. Both guesses were low. A chunk costs 9 to 11 events (offer,
grant, data and acknowledgement each cross two links; then come syncs and pacing timers, and a third of
early grants were handed back). An event costs 1.6 to 2 us on a loaded machine. One core would need over
an hour.

The first profile was flat, with 70% in the transport and no function over 6%. Each event wakes a host
whose state has left the cache.

## Options

| Option | Result |
|---|---|
| A faster allocator | Not built. `malloc` and `free` were about 3% of the profile, and the one binary is also the daemon, whose idle memory matters |
| Huge pages (`glibc.malloc.hugetlb=1`) | None. In 60 s on a quiet machine, 79 simulated seconds against 83 without |
| A longer round trip, so longer windows | It is not the standard condition. It stays as `--round-trip-us` |
| A simpler model of the scheduler | It would prove nothing about the code that ships |
| Optimistic threads, with rollback | Not built. It needs to copy a `Host` |
| **Shards that run each 50 us window side by side** | In the same 60 s, 83 simulated seconds with 16 threads and 100 with 30 |

Nothing crosses between hosts in less than the one-way delay, so that is the window. It holds only a few
events for each shard, and I expected the barrier to eat the gain on anything but the largest run. It did
not: 150 hosts ran in 12.1 s on four threads against 33.5 s on one. So the number of shards follows the
packets in a window, and not the number of hosts.

## The same result for any number of threads

Ties are broken by the host that scheduled an event and its own count, never by the order of insertion.
Each host has its own random stream. A rack lives in one shard, so the whole delay of a path can be put on
its one step between racks.

The longest wait was the hard figure, because it is a gap between advances on *any* hosts. Keeping every
advance is 170 million records, and keeping each shard's long gaps fails because each shard sees only a
few of a stage's pieces. Each stage has one shared account instead, and times are rounded down to the
window. Then the order of writes within a window cannot matter.

## Busy machines

A thread that loses its core in mid-window stalls all the others. Since results do not depend on threads,
the number can change during a run, and the simulator tries half or twice as many now and then.

- The first tuner started with every thread and halved once a second, and idle helpers polled. At a load
  average of 90, two short runs spent 174 s in the kernel. Now it starts with one thread, goes on
  in a direction while that pays, and parks the rest.
- The second kept a running mean of its speed. Its unit test showed that after a collapse the old mean
  outbid every trial. It now compares with the last spell alone.

## What a chunk stands for

Treating a chunk as one large datagram would distort three things.

- **Store and forward.** 8 MiB takes 2.7 ms on each of two links and again on the disk, where real
  datagrams overlap all three. So a chunk's head moves on while its tail is still behind.
- **Control behind data.** A grant would wait behind a queue 64 times the real one. It waits for the
  backlog scaled down by that factor.
- **Credit.** One grant stands for 67 real ones. Scaling all credit bytes by 67 would also multiply
  offers, which come once a flow. Each chunk instead adds the grants that it hides.

I checked these together by running one workload three ways: the mean was 184.6 ms with single datagrams,
179.2 with chunks of 1 MiB and 183.3 with 8 MiB, and the control share 0.114%, 0.105% and 0.104%.

Means hid one error. On 1 Gbps links a queue of 1 MiB chunks is 60 ms deep, and short stages measured that:
p99 slowdown on the Facebook trace was 13.8. With finer chunks on the hosts of short stages it is 2.9
(e252cbd).

## Slow, not hung

A run of `tagflow generate fleet` was once given up after 3.2 hours of CPU, where the published time was 1.1 to 2.2. We suspected a hang, or a scan that grows with the cluster. It was neither: that time was of another
generator's workload. On this one, seed 201, with four threads of an 8-core virtual machine:

| | Events | Minutes | Hours of CPU |
|---|---|---|---|
| 0.2.0 | 1.93 billion | 40 | 2.6 |
| `d610501` | 1.93 billion | 56 | 3.6 |
| In racks of 40 at 3:1 and 20% load, on eight threads | 3.71 billion | 48 | 6.1 |

The first two ran on different machines, beside different work. The profile is flat, with no function over 5%, and a quarter of it is threads that wait for a window to end.

In racks, most events are rack-mates' reports: 39 in each round, where a host moves two chunks of 8 MiB. A daemon moves far more datagrams of data in that time, so the cost is the simulator's. Quiet rounds took a
simulated second from 17 s on four threads to 8 on eight. Huge pages, a round trip of 500 us and rounds that end together each gained under 5%.

## Chunks in detail

A run of up to 4 million datagrams moves them one by one. A larger one raises the unit of credit to a
chunk of up to 1 MiB, or 8 MiB above 52 TB. A chunk is one packet that stands for a train of datagrams:

- It is charged for the headers of all of them, and is lost whole. Each queue holds 32 chunks.
- Its head enters the next link, and the disk, while its tail is still on this one.
- A control datagram would pass between its datagrams. So that waits only for the backlog scaled down to
  the size of a real queue. It is still charged to the link in full.
- Control bytes include one credit datagram, of the host's recent mean size, for each real unit of
  credit in the chunk.
- A short stage would measure the chunks and not the protocol. Its hosts use chunks a sixteenth of the
  size, for all their traffic, while it runs.

In 0.3.0 chunks changed little. `scripts/scale.py coarse` runs one uneven workload on 24 hosts in three ways:

| Packets | Mean | Control | Overhead |
|---|---|---|---|
| Single datagrams | 180.1 ms | 0.030% | 0.317% |
| 1 MiB chunks | 178.0 ms | 0.030% | 0.318% |
| 8 MiB chunks | 186.3 ms | 0.027% | 0.311% |
