# Threads by job, and only as many awake as the work needs

**Kept: one worker that blocks on messages and timers, senders that take bursts from a queue, and receivers that share all the sockets.**
They replace the like workers of [workers.md](workers.md), which took turns a tick apart.

## The problem

With two hosts sending to one at 100 Gbps and no raised priority (`hundred`), stages took 8 to 18 times the ideal. We expected the latch or the store to be the cause.
These are single runs of 2 s of seed 1 on 32 Zen 3 cores, where the ideal takes 6.5 ms and cubic 29.

| The old workers | Mean, ms | Smallest quarter | Until the last stage ended, s |
|---|---|---|---|
| As they were | 50.3 | 14.1 | 3.12 |
| Twelve writers in the store for five | 52.4 | 17.5 | 3.12 |
| A device that keeps nothing | 48.6 | 12.7 | 3.11 |
| That, and half the threads | 44.4 | 9.7 | 3.10 |
| That device, bursts of 1 MB and six receivers | 34.9 | 13.8 | 2.18 |

The run's length did not depend on the store or on the count of threads. The busier sender took the latch once every 74 µs in each of the first four. An ordinary worker
went to the back of the line after each long turn, the line moved every 80 µs, and a turn sent one burst of 250 kB. **So a sender could not pass 25 Gbps.**

The receiver's latch was held for 52% of that time, at 35 Gbps: 14 µs for each 118 kB. The three daemons had over a hundred threads, which waited 13 s in run queues on a half-idle machine.

## The design

The ticks are last in `e8fdcaca`, and were removed in `2173ea1c`.

- **Sending is parted from the transport.** A worker that gets a grant queues its bursts by rank. Senders take them under a latch of their own, and go on while the transport is held.
  One is awake for each two bursts in the queue. A burst's time there is added to the wait that it reports, or its receiver would take that for a queue in the network.
- **One worker is awake at a time,** and blocks until something arrives. A standby naps only while a link has work.
- **Receivers are not tied to sockets.** One more joins for each 0.1 to 0.4 ms that a backlog lasts. While much is coming, data gathers between their turns, and they take the timers and the disk's news.

We did not split the transport's state by side or by peer. Both sides share each coflow's progress, and so its rank. In `hundred` each host only sends or only receives, so a split by side could gain nothing there.
After this change the sender holds the latch for 6% of the run. The receiver still holds it for 44%, at 54 Gbps on average, so a split by peer or flow may yet pay. See the end.

## What each change gains

All figures are single runs of 2 s on tuning seeds, on 32 virtual Zen 3 cores, unless they say otherwise. Bytes were not read back in them. Each table is one machine.

| `hundred`, seed 1. `pooled` took 18.3 ms | Mean, ms | Smallest quarter | CPU-s/GB |
|---|---|---|---|
| The new threads, with a sender for each queued burst | 38.7 | 17.4 | 2.76 |
| **Receivers' batches of 480 kB for 196** (kept, as 448 KiB) | 35.5 | 13.7 | 2.66 |
| Those, and 8 senders and receivers for 14 and 13 | 34.1 | 12.5 | 2.44 |
| Those batches, and 4 sockets for 12 | 40.3 | 14.3 | 2.58 |
| Those batches, and yielding after each | 32.4 | 11.5 | 2.70 |
| A device that keeps nothing | 35.4 | 14.8 | 2.26 |

The next table starts from 16 sockets, those batches, bursts of 500 kB, yields, `SCHED_BATCH`, ten senders and receivers, and loss limits that regrow four times as fast.
Three runs of that took **30.4, 33.4 and 37.9 ms**, so no single row below shows a gain or a loss.

| `hundred`, seed 2. `pooled` took 28.5 and 29.4 ms, and cubic 62 | Mean, ms | Smallest quarter |
|---|---|---|
| None of those settings | 38.7 | 16.0 |
| Without `SCHED_BATCH` | 27.6 | 12.3 |
| Without the yields | 34.5 | 15.3 |
| With the usual regrowth | 26.6 | 12.1 |
| Bursts of 250 kB; batches of 196 kB | 30.9; 33.6 | 12.8; 13.7 |
| 7 of each thread; 14 and 13 | 29.9; 34.2 | 11.3; 14.7 |
| A window of 5 quanta for 8 | 26.2 | 11.5 |
| Gathering for 150 µs, and receivers that stay for 1 ms | 31.1 | 13.2 |
| A whole turn for every batch, and not one each 150 µs | 35.6 | 15.1 |
| Spinning at a latch for 300 µs; 4 ms for reordering; 7 writers in the store | 28.9; 32.8; 35.1 | 11.6; 14.2; 14.6 |
| Real-time priority | 31.6 | 14.8 |

We kept the sockets, the batches and the bursts, for the reasons below. That exact set was not among these runs. The yields were left out, because beside spinners they made stages up to 15 times slower.

| Two hosts with real-time priority, and a device that keeps nothing | Gbps | Sender, CPU-s/GB | Receiver |
|---|---|---|---|
| 100 Gbps one way, with those three | 98.4 | 0.84 | 1.04 |
| Each way at once. That is all 32 cores | 62.6 | 1.05 | 1.04 |
| 25 Gbps | 24.6 | 0.63 | 0.66 |
| The same with the larger batches and bursts | 24.6 | 0.51 | 0.60 |
| A device that takes 0.45 GB/s | 3.3 | 1.05 | 1.47 |
| **The same, with a standby that looks every 3 ms at such a trickle** | 3.3 | 0.91 | 1.41 |

Bursts grow only from 50 Gbps, because at 25 they would halve the quantum.

| `fast`, seed 1. Cubic took 56 ms on both machines | Mean, ms | CPU-s/GB |
|---|---|---|
| A sender for each queued burst | 44.4 | 3.28 |
| **One for each two** | 38.0 | 2.95 |
| Three sockets for one | 48.1 | 3.53 |
| On a second machine, with one sender for each two | 37.5 | 2.89 |
| No second worker during control; no yields | 36.6; 39.9 | 2.87; 2.92 |
| The larger batches and bursts | 41.6 | 2.94 |
| **A worker that sends a lone burst itself** | 40.0 | 2.94 |

That last change took `pod`, at 5 Gbps, from 4.05 CPU-s/GB to 3.51, with the same 104.7 ms. Several of these runs had a few small stages of 40 to 70 ms, which we did not trace.
On a shared Emerald Rapids machine, in turn, the old workers took 42.3 and 38.7 ms on `fast`, and the new threads 37.6 and 35.2, for the same CPU.
With six daemons on one core and twice the tiny stages that they can take, the old workers let 9,044 of 14,113 grants lapse, and the new ones none. Control now leaves every other turn to the bursts.

## Two faults that a backlog showed

A receiver that was short of CPU spent 98% of its time under a loss limit, although no queue in the network dropped anything. We first blamed late senders. Its own sockets were overflowing.

- **The window did not bound the backlog.** Sockets are read out of order, so unread bytes counted as overtaken, and overtaken credit held no room. The sockets reached 70 MB on a window of 28.
  Such credit now keeps its room while there is a backlog, and they stay under 28 MB. Eight sockets of 4 MB still overflowed, since they fill unevenly, so a link over 25 Gbps now has up to 16.
  Even those dropped 0.2% of the kernel's buffers in one run.
- **No loss was repaired while the backlog lasted.** A timer waits until every socket has been found empty, and receivers that took one batch from each never found that.
  Small stages waited 50 ms for a grant. A receiver now leaves a socket only once it is empty.

## What was left

[receiving.md](receiving.md) takes these up.

The aims were 1.3 times the better TCP on `hundred`, 80 Gbps each way, and no more CPU than `pooled`. **All three are missed.**

A trace of seed 2 gives these mean times from admission, in ms. `ping` took 0.04 ms meanwhile, so none of it is the network's.

| Stages | Open everywhere | Last grant | Last burst leaves | Last data taken | Saved |
|---|---|---|---|---|---|
| The smaller half, of 2 MB | 2.0 | 3.5 | 3.8 | 8.9 | 10.6 |
| The largest 5%, of 1 GB | 1.6 | 218 | 219 | 222 | 226 |

1. **A short stage's data waits up to 5 ms behind a giant's.** On average 25 MB of the window is out, and we believe that it stands in the receiver's sockets, which know no order. A stripe and a socket
   for short coflows would pass it. The receiver must choose, in its grants, or many senders would overflow that socket.
2. **Control is slow on a host that receives much.** A pass takes 0.23 ms, and the workers wait 0.3 s of 2 for the latch. The verdict takes about 3 ms. Receivers that claimed granted ranges under a latch for each flow,
   and told the transport later, would end that wait.
3. **CPU is the roofline on this machine.** With tmpfs a GB costs 2.6 CPU-s, so 100 Gbps takes all 32 cores. Each way at once, 80 Gbps would need 42 even with no device.

The switches and the harness for these runs are in 67d7f0b3.

## The rules in detail, in 0.5.0

Any thread can lose its core for milliseconds, and credit covers about two. So no work belongs to one thread.

| Thread | Job | If it is late |
|---|---|---|
| Worker | Takes messages and timers, runs the control plane, sends short bursts and queues the others | A standby steps in after about 0.4 ms. It waits 3 ms while disks or peers hold the links under a quarter of their rate, and 20 ms while they have little to move |
| Sender | Takes the best bursts from that queue, and reads, seals and sends them | Others take the next. After 0.8 ms one also sends the rest of the late one's bursts |
| Receiver | Reads the sockets for data, those of short coflows first, decrypts, and copies into the log. On tmpfs it writes the log itself | Another joins once the sockets have not been empty for 0.1 to 0.4 ms |
| Waiter | Sends the bursts that must wait for a source's disk | Only that disk's flows wait |
| Store | Writes and syncs | Another takes the next job |

As few senders and receivers are awake as keep up, and the others sleep until they are called. While much data is coming, the receivers look
in turn, up to 0.2 ms apart, so that each finds a whole batch. They then take the transport's timers and the disk's news too, so that the workers can sleep. Without real-time priority,
a late thread is given 2.5 times as long. While the links have much to move, a message then does not wait for a busy worker, but wakes another.
Senders and receivers offer their cores to other threads after each load, unless other programs have lately kept them.

Where one worker can do everything, as up to 1.5 Gbps with real-time priority, there are no senders or receivers. The standby then waits for eight bursts' time, which is 4 ms at 1 Gbps.
On a busy link, what arrives within a burst's time of the next turn waits for it.

The transport is behind a *latch*: a lock whose waiters spin and then nap, and whose holder does no I/O, wakes no thread and frees no memory. A holder of ordinary priority borrows a real-time waiter's. A worker takes
it once in each turn, for about 10 µs. Bytes move without it. Senders have their queue, and receivers have an *inlet* for each flow with much credit, which alone says which of its bytes are new.
The queue and the inlets have latches of their own, so a holder that loses its core stops a link only when the credit runs out.
A turn never waits for the store's news. One worker at a time runs the
control plane, outside the latch, and gives the transport, or takes from it, 64 flows at a time. A coflow that has been told only part of its news defers offers meanwhile, and so does one
whose deletions or records have yet to reach the store's queue. The transport's own work on many flows goes 256 at a time, and its large tables are kept in small pages, which never move all at once.

Control work has real-time priority for up to 60% of a core, and ordinary priority beyond. `crates/daemon/src/engine/mod.rs` lists all the threads.
