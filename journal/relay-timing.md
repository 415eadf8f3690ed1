# How the relay keeps time

Every real figure rests on the relay, and it runs on the same busy cores as the daemons. It has to
hold each link to within 2% while its threads lose the CPU for milliseconds at a time. All figures
here are real, from `tools/fabric/examples/rates.rs`.

## A link is one number
I did not build token buckets and a queue of datagrams for each link. In a FIFO a datagram's
departure is known when it arrives, so a link keeps only how long it needs to empty. The simulator
can then use the same type with no payloads, and a late wake-up loses no tokens: each step is taken
at its own time, not at the time the thread got to it. The backlog keeps fractions of a nanosecond,
because rounding a 33-byte datagram up at 25 Gbps (10.56 ns to 11) is already 4%.

## Whose clock dates an arrival
If the relay dates a datagram when it reads it, all that arrived during a stall look like one burst.
The link counts as idle for the stall, and the burst overflows its queue. The kernel's receive stamp
avoids both. I ran the two alternately, with 8 hosts at 1 Gbps and the load generator sharing two
cores of a busy machine (the alternative is one constant, `MAX_AGE` set to zero):

| Dated by | Slowest uplink, three runs |
|---|---|
| The relay thread | 98.0%, 99.4%, 96.6% |
| The kernel | 99.9%, 99.9%, 99.9% |

This brought a bug that the first test caught. A GRO batch has one stamp, and datagrams from another
relay go straight into the heap, which reordered equal times. Each port now gives out strictly rising
times.

## A socket for each host
One socket a thread would need fewer system calls. But a stock kernel gives a socket 208 KiB, under
one standard queue, and 48 hosts would share it: any stall would drop datagrams that no link
dropped. With a socket each, a host can only overflow its own. I did not measure the shared socket.

## Wake-ups cost more than datagrams
The first relay woke for each arrival and each deadline. Profiles of real replays put a third of all
CPU in waking threads, and the relay was 22% of the total. With 48 hosts at 100 Mbps, all links full:

| Rule | Threads | Cores | Mean lateness |
|---|---|---|---|
| Wake for everything (4699add) | 4 | 2.35 | 86 us |
| At most one turn in 100 us | 4 | 2.18 | 104 us |
| The same | 2 | 1.42 | 135 us |
| At most one turn in half a datagram's time (360 us) | 2 | 1.31 | 337 us |
| The same | 3 | 1.21 | 662 us (a noisy run) |

These are single runs on a shared machine, and the rate was within 0.1% in all. I had expected the
100 us rule to do it, but at 17,000 datagrams a second a thread rarely had two in a turn. I also
suspected the allocator, since one thread frees what another allocated; turning off its trimming
changed nothing. What is left is flat, and mostly the kernel's copying. The rest adds delay that
scales with the link, so it stays half a datagram's time at any scale, and it costs every policy the
same.

## What it cannot do
One thread reads a host's port and one writes it, so a single link tops out below 10 Gbps in both
directions at once. Splitting a link over threads would need a lock on its backlog for every batch.
Runs at 25 Gbps use no fabric, so I left it.

## Figures of 0.2.0

All figures are real, on an otherwise idle 32-core AMD EPYC virtual machine.

```sh
cargo run --release -p tagflow-fabric --example rates -- 48 0.1 8972 3   # hosts, Gbps, datagram, threads
```

Senders offer more than the links can carry, first on every uplink and then on every second downlink.
Each receiver measures its rate for 4 s. The table has the slowest and fastest link of three runs, as
a share of the set rate. Cores and lateness are the range over those runs with every uplink full.

| Hosts | Link | Datagram | Threads | Uplinks | Downlinks | Cores | Mean lateness |
|---|---|---|---|---|---|---|---|
| 1,000 | 10 Mbps | 8,972 | 8 | 100.0-100.1% | 100.0-100.1% | 2.8-3.0 | 0.8 ms |
| 48 | 100 Mbps | 8,972 | 3 | 100.0% | 100.0% | 1.2-1.3 | 0.3 ms |
| 48 | 100 Mbps | 1,472 | 3 | 100.0% | 100.0% | 1.9-2.1 | 0.3 ms |
| 16 | 1 Gbps | 8,972 | 13 | 100.0% | 100.0% | 7.4-7.5 | 0.2-0.4 ms |
| 2 | 10 Gbps | 8,972 | 2 | **66.0-94.1%** | 100.0% | 1.8 | 0.7-3.7 ms |

One thread serves a link, so the relay cannot fill links of about 10 Gbps or more:
run those with `--no-fabric`. It also needs the cores above to be free, or links fall short of their rate.
